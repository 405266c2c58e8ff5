# W28: the console shows wrong decimals

**Found by** an independent tester, which was a model.

**How it showed.** 9007199254740993.00 was shown as 9007199254740992, and History gave 22.6238 → 22.6234 as 22.624 → 22.623.

**Cause.** Only integers kept their digits through JavaScript's numbers, and the formatter rounded to three places.

**Fix.** Any number that JavaScript would spell otherwise stays the API's text. The formatter only adds separators.

**Test.** `ConsoleTest.decimalsKeepEveryDigitInResultsAndInSums`.

# N1301: a chain of comparisons deletes every row

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `DELETE ... WHERE 150 < spend < 250` deleted every row.

**Cause.** It parses as `(150 < spend) < 250`, and a boolean beside a number counts as 0 or 1.

**Fix.** A comparison whose left side is a comparison refuses a number or a time on its right, in every statement. The parser keeps no parentheses, so `(a < b) = 1` is refused too. `= TRUE` works.

**Test.** `SlipsTest.aChainOfComparisonsIsRefused`.

**Cost.** That one spelling must be rewritten.

# W24: `DECIMAL '10'` is text

**Found by** an independent tester, which was a model.

**How it showed.** It was less than `DECIMAL '9'`.

**Cause.** The lexer made a string slot of the quotes, and the parser a number of the slot's own number, so the binder gave the string.

**Fix.** The lexer reads it as the number that it spells. The other typed literals were tried: `DATE`, `TIMESTAMP` and `INTERVAL` work, and the rest
get 400.

**Test.** `EdgesTest.numbersKeepTheirValues`.

**Cost.** None.

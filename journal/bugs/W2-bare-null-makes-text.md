# W2: a bare `NULL` in a grouped branch turns a `UNION` into text

**Found by** an independent tester, which was a model.

**How it showed.** `MAX` gave 9.30 for 130.30, and a `DELETE` of the top advertiser hit another.

**Cause.** `NULL` was a null string, known to be untyped only while it was a literal. A reference to it, or `MAX(NULL)`, was text. `0.00` likewise
lost its digits behind a grouping.

**Fix.** "No type" is a label, as `DECIMAL` and `DATE` are, so it travels through everything that carries labels. A grouped subquery hands on a
literal's digits. The workaround in `REPLACE` is gone.

**Test.** `RewritesTest.aBareNullTakesTheTypeBesideIt`.

**Cost.** None.

# W11: pages over a `UNION ALL` repeat and miss rows

**Found by** an independent tester, which was a model.

**How it showed.** Seven rows of one time, two a page, came as e f, e f, e f, g.

**Cause.** Each branch was cut by the sort keys and then by its own columns, and the last stage by the sort keys and then the selected columns.

**Fix.** Branches sort by the selected columns too.

**Test.** `RewritesTest.pagesOverAUnionHoldEachRowOnce`.

**Cost.** Stores compute the selected expressions of the rows in the running.

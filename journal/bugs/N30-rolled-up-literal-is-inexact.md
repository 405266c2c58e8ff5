# N30: a literal that is itself rolled up is inexact (open)

**Found by** an independent tester, which was a model.

**How it shows.** With `1.15 AS vat` in a subquery and `GROUP BY ROLLUP(vat)`, `ROUND(SUM(spend) * vat, 2)` gives 4.71 for 4.72.

**Cause.** Since W3's fix, a constant that a set can make null is a column, and a column of a literal with a point is a `DOUBLE`. Before, such a query had a wrong total.

**Next.** Make such a literal a decimal before it becomes a column. That has not been tried. A `CAST` to a decimal avoids it.

**Test.** `ShortcutsTest.aLiteralThatIsRolledUpIsExact`, marked as open.

# N4449: a fraction of a month is dropped

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `INTERVAL '1 month' * 1.5` added one month, while `'1.5 months'` got 400.

**Cause.** `IntervalBinder.whole` casts the count to a `BIGINT`.

**Still open.** No fix has been tried.

**Test.** `DatesTest.aFractionOfAMonthIsRefusedAsAFactorToo`

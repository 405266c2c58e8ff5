# N4159: a local day counted as no bound

**Found by.** An independent tester (a model).

**How it showed.** With October closed, an `UPDATE` of `(__time AT TIME ZONE 'Europe/Berlin')::date = DATE '2026-11-15'` got 409.

**Cause.** No range of the column was derived from such a comparison.

**Fix.** `TimePredicates` adds the bounds that follow from it. The comparison stays, because a clock that is set back shows some times twice.

**Cost.** None. Such queries now read only their hours.

**Test.** `ClocksTest.aLocalDayBoundsAnEdit` and `boundsLeaveNoRowOut`

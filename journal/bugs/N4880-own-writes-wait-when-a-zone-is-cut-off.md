# N4880: a query for its own write takes 1.5 s when a zone is cut off

**Found by** `audit/run --seed 1 --zones` at `c59dc02b`, in one run on 32 quiet cores. It is open.

**How it showed.** `HEDGED_READS` broke on 2 of 221,134 queries, where 0.6.0 had broken it on 15,608 on a busier host. Both were sent about a second after the cut, followed a push, and ended after 1.5 s with a partial answer.
Every other promise held. The roll raised the p99 from 12 to 23 ms, which is only just within its limit.

**Cause.** It was not traced. They probably waited for a commit whose rows were with a writer that had not yet been [silent for a second](../zones.md).

**Test.** `FullLoadTest.queriesStayQuickWhileAZoneIsLostOrRolled`.

# N50: a `REPLACE` does not wait for live rows in other hours of its table (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** It copies one hour into another while the writer keeps its lease but cannot commit for 20 s. It `succeeded` without the 100 rows that its `SELECT` had shown.

**Cause.** `TaskEndpoint.streamedSources` leaves out the target unless the statement is compound, so the flush needs only the overwritten interval.

No fix has been tried, and there is no test yet.

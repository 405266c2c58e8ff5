# W63: a job that spills applies UNNEST twice

**Found by** an independent tester, which was a model, on real processes, and also by reading each place where a job tries a step again, after [L26](L26-unnest-in-a-job-loses-rows.md).

**How it showed.** A `REPLACE` with `UNNEST` under a `GROUP BY` or a partitioned window succeeded with other rows once its groups did not fit in memory.

**Cause.** `UNNEST` is a term of a stage's filter. `Spill` applied the filter and stored each copy of a row, and then the whole stage ran on the stored rows, filter included.
That is harmless for any filter but one that repeats rows.

**Fix.** A spill stores each copy's positions in its arrays, and what runs afterwards has no filter and reads those.

**Test.** `RetriedStepsTest.aJobGivesTheSameRowsInAnyMemory`.

**Cost.** One more number in a spilled row for each `UNNEST`. Columns that only the filter reads are no longer spilled.

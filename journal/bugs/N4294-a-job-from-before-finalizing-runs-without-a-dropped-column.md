# N4294: a job from before the upgrade was finalized runs without a column that was dropped meanwhile

**Open.** Found by an independent tester (a model).

**How it showed.** A `REPLACE` with `SELECT DISTINCT *` waited for a lock while the upgrade from 0.5.0 was finalized, and a column of its source was dropped. It succeeded with 1 row in place of 100. The same job fails if it is submitted after finalizing.

**Cause.** A `JobRequest` from before version 6 has no `names`, so `JobNames.tablesOf` checks nothing. `ColumnRules.alter` does not wait for such jobs.

**Test.** `BeforeFinalizingTest.aWaitingJobDoesNotRunWithoutAColumnThatItRead`.

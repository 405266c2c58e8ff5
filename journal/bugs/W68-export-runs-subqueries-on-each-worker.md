# W68: each worker of an export runs its subqueries again

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** An export of the rows above an approximate quantile held two values of it, and rows that fitted neither.

**Cause.** A helper plans the statement by itself. A `REPLACE` that has run a subquery takes no helpers, but exports lacked that check.

**Fix.** An export notes that it ran a part, and asks the same question.

**Test.** `LakeJobsTest.anExportRunsItsSubqueriesOnOneWorker`.

**Cost.** An export with a join or a subquery runs on one worker.

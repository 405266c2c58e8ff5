# N13: a job misses the live rows of the other tables that it reads

**Found by** an independent tester, which was a model.

**How it showed.** A query found no click outside a streamed table of verified ids. A `DELETE` with the same filter then removed 100 clicks, whose ids were live.

**Cause.** A job flushed only the table that it changes, and reads committed rows of all.

**Fix.** The router notes which streamed tables the planner looks up, and the job flushes each of them. It starts once all those flushes are over.

**Tests.** `SeenRowsTest` on real processes, and `FlushTest.aJobWaitsForTheLiveRowsOfAnotherTableThatItReads`.

**Cost.** A cluster with streams plans each statement once more. A job waits for a stalled stream of a table that it only reads.

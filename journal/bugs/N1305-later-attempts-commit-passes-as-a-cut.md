# N1305: a later attempt's commit passes as the cut of another table

**Found by** an independent tester, which was a model, by reading.

**How it showed.** In a test of the catalog, a job's second lock read another table as of the first lock. Its commit was then accepted as `exportedAt` for that table, which would hide the rows appended between the attempts.

**Cause.** `LockRules.handOn` marked the lock as backdated only for the job's own table, though it reads every table as of the first lock.

**Fix.** Under rules of version 5 the mark holds for every table.

**Test.** `JobAttemptsTest.aLaterAttemptsCommitIsNoCutOfAnotherTable`.

**Cost.** None.

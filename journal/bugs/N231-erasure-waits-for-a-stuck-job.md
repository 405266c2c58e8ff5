# N231: an erasure waits for an earlier job that cannot start

- **Found by** an independent tester, which was a model.
- **Shows as** an erasure that stays `running` while a job that reads its table is queued, as behind a day's lock on another table. The erased rows are hidden from its commit on.
- **Cause:** that job's request may quote the erased value, and the job needs its request to run.
- **A fix that was built and removed** is in 5920ddc6. It failed such jobs a minute after the erasure. But that also failed jobs that only a fault had delayed, which the simulation requires to succeed.
- **Not taken:** completing the erasure while the request is stored, which would bring [E3](E3-job-error-outlives-erasure.md) back.
- **Fix:** three minutes after the erasure's commit, such a job fails if it waits, directly or not, for a lock from outside. A job that only a fault delays still runs.
- **Cost:** the failed job must be submitted again, and the simulation now allows that one failure. The fix needs version 5 of the rules.
- **Test:** `ErasureRulesTest.anErasureDoesNotWaitForAJobThatALockHoldsUp` , and `anErasureFailsNoJobThatOnlyWaitsForAWorker`.

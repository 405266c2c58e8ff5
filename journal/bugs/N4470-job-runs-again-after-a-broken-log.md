# N4470: a job ran again after a restore whose log broke off

**Found by** an independent tester (a model), after the fix of N4290. A `REPLACE` was queued in a backup. It succeeded, and 100 events of its hour came afterwards.
The log was then damaged, and after `restore --accept-loss` the job ran again and replaced those events.

**Cause.** A restore cancels a job by what the later history shows of it. Where that history could not be read, the job looked as if it had never run.

**Fix.** If the log breaks off, a restore also cancels the jobs that a promotion without the original would.

**Cost.** After such a restore, queued corrections and the jobs behind them must be submitted again.

**Test.** `LostWindowTest.aRestoreCancelsAJobWithoutACutIfTheLogBreaksOff`.

# N4473: a job that had run during a restore ran again

**Found by** an independent tester (a model), after the fix of N4290. A `REPLACE` was queued when `restore --force` began beside a running cluster. While that read the files, the job succeeded, and 100 events of its hour came.
The job then ran again, and replaced them.

**Cause.** The restore chose the jobs to cancel before it read the files, which takes as long as `verify`.

**Fix.** A restore that finds a leader at work reads the history again just before it takes effect. Its report then also names the producers that began meanwhile.
A job that takes its cut between that reading and the restore's mark is still missed.

**Cost.** One more replay of the log since the last backup.

**Test.** `LostWindowTest.goingBackCancelsAJobThatRanDuringTheRestore`.

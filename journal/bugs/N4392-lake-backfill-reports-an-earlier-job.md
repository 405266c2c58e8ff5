# N4392: `backfill` reported an earlier run's job as its own

**Found by** an independent tester (a model).

**How it showed.** The command was stopped while its job read a lake directory. The files were corrected, and the next run said "Replaced" and exited with 0, but had read nothing. No release had this.

**Cause.** Since [N4003](N4003-later-run-of-backfill-cuts-anew.md), a run sends the id of one that was stopped, and so gets its job.

**Fix.** A run that gets an earlier run's job waits for it, and then fails, saying that it read no file. The next run starts anew.
Starting anew at once would undo the corrections that came in between, and the command cannot see whether a lake's files have changed.

**Cost.** Such a run exits with 1 even if the files are the same.

**Test.** `BackfillRerunsTest.aLakeBackfillDoesNotPassAnEarlierRunsJobOffAsItsOwn`.

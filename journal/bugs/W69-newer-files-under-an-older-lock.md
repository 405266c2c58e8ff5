# W69: a backfill of newer files took up an older lock

**Found by** an independent tester, which was a model. It killed a backfill that had its lock, appended 100 events, made the file again with them, and repeated the command. The lock carried those events, and the file brought them too.

**Cause.** The lock was taken up by the files' paths. Only the parts that had been sent were compared, so a file that had grown passed. The lock also kept the first run's `--ignore-streams`.

**Fix.** The log's title has a digest of the files' bytes and of that option. If either differs, the command is refused until the old lock has ended. The first fix began a new backfill instead, and a second tester showed that this discarded the rows that had come since.

**Not taken.** Always taking a new lock. With unchanged files, that would discard the rows that came since the first run.

**Test.** `BackfillRerunsTest.newerFilesDoNotTakeUpTheLockOfAnInterruptedBackfill`.

# N1: a failed export left a new lock beside an old file

**Found by** a tester of the last round, which was a model. A second `export --lock` to the same name failed. A backfill of the first export's file
under the second's lock then destroyed the rows that had come between them.

**Cause.** The lock's file is written before the copy, so that a rerun can keep the lock, and did not say whether the copy had finished.

**Fix.** It says `unfinished` until the export is published, and `backfill` refuses it until then. Deleting the old file would have lost the
user's data, and missed copies made from it.

**Test.** `InterferenceTest.theLockOfAFailedExportTakesNoBackfill`.

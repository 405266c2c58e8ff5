# N4059: an undo did not forget a file that had been uploaded again

**Found by** an independent tester (a model).

**How it showed.** An append skipped the file after its backfill was undone, so its 100 rows never came.

**Cause.** The append that first skipped the upload had noted it under its own commit.

**Fix.** A skipped copy is filed with its original. An append starts again if that is forgotten while it runs.

**Cost.** None.

**Test.** `TakenFilesTest.anUndoForgetsTheCopiesThatWereSkippedToo`.

# N276: `backfill` could not replace an hour whose file was damaged or lost

**Found by** an independent tester, which was a model, following the manual's advice for a damaged object.

**How it showed.** `backfill --interval --overwrite` failed with the query's error, and kept its lock for 5 minutes.

**Cause.** It counted the rows that it would hide, and the values of columns that its files lack, by reading them.

**Fix.** Rows that cannot be read count as rows with values in every column, so each loss must be asked for. A missing file of a lock or a snapshot is `DAMAGED`, where it was a 503 that no repeat could cure.

**Wrong guess.** We first took a missing file for `NOT_FOUND`, which routers turn into 503.

**Test.** `RerunsElsewhereTest.aBackfillReplacesAnHourWhoseFilesAreLostIfItsLossesAreAskedFor`.

**Cost.** None.

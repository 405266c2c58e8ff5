# N1633: the command of 0.4.0 repeated a backfill without `--again`

**Found by** an independent tester, which was a model.

**How it showed.** A backfill with the new command, 500 more rows, and the same backfill with the old command left 1,000 rows of 1,500.

**Cause.** The new command read the old one's record of a finished backfill, but no longer wrote it.

**Fix.** It writes that record too.

**Test.** `EarlierBackfillsTest.release040FindsOneOfThisRelease`.

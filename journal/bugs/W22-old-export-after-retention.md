# W22: an old `exportedAt` is accepted after retention

**Found by** an independent tester, which was a model.

**How it showed.** Retention emptied an hour and was then lengthened. A backfill with an `exportedAt` from before got its lock, and its undo later did nothing.

**Cause.** To bound its size, the catalog forgot that an emptied bucket had been replaced, which is what `exportedAt` is checked against. Two revisions
then had one cut, and the end of the older cleared the newer's.

**Fix.** The forgotten records are folded into one for the table: the span of their buckets, and their latest commit. An export from before that commit
gets 409 for an interval that overlaps the span. Two revisions of a bucket can then not share a cut, so the undo needed no change.

**Test.** `LateRequestsTest.anExportIsStaleOnceRetentionHasEmptiedItsHour`.

**Cost.** An interval that reaches behind the horizon gets 409 if retention took any step since the export.

# N1861, N1862: a unique table's local backfill replaces the rows that come while its lock waits

**Found by** an independent tester of the fix for [N1761](N1761-local-backfill-drops-rows-while-it-waits.md), which was a model. Release 0.5.0 has N1861, and 0.4.0 cuts in the same way.

**How it shows.** A paused writer or a lagging stream holds up the lock request. Rows that are pushed meanwhile are acknowledged, and then replaced.

**Cause.** The lock cuts when it is granted. A unique table's seals mix pushed rows with those of streams, so the later ones cannot be stranded.

**What failed.** We first let such a lock wait for no stream, as a lake backfill does. That left the wait for the flush, and was a bug of its own, N1862: events that were in Kafka before the command
outlived `--overwrite`, and one whose time the file corrected counted twice. It is undone. A cut at the request's arrival would carry those events too.

**Fix.** Under version 6 of the rules, seals keep the two sides apart, and early rows take the request's commit. See [One cut](../one-cut.md).

**Tests.** `UnreadRecordsTest.onAUniqueTableSuchALockWaitsForTheStreamToo`. `andLeavesOutWhatIsPushedMeanwhile` failed until the fix.

# N4510: a backfill replaces a later transaction whose first record has no value

**Found by** an independent tester (a model), in the fix of [N4278](N4278-backfill-replaces-a-later-transaction.md). Release 0.6.0 loses these events too.

**How it showed.** A transaction began with a record that tells a compacted topic to forget a key. It was open at a lock's request, had another producer's record behind it, and committed 4 s later.
The lock was granted, and its replace dropped all 20 of the transaction's events. With a value in that record, the lock got 409.

**Cause.** A task knew that such a transaction had committed by being given its first record. `FetchedLog` gives it no record that has no value.

**Fix.** A fetch also tells where the batches of committed transactions begin, and the task goes by those.

**Cost.** One offset is kept for each such batch of a fetch. That was not timed.

**Test.** `OpenTransactionCutTest.aLaterTransactionIsNoticedThoughItsFirstRecordHasNoValue` failed before.

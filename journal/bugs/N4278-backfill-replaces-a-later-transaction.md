# N4278: a backfill replaces a transaction that commits after its request

**Found by** an independent tester (a model).

**How it showed.** A transaction of 70 events was open at a backfill's request, and committed 8 s later. The backfill succeeded, and all 70 were gone.
The manual does not say whether Kafka "had" them, but no reader of committed records could have put them into the files.

**Cause,** read from the code. The cut is the high watermark, since [W46](W46-open-transaction-counts-as-caught-up.md). That is right for other producers' records behind the transaction. Its own should be late, but a cut is one offset for each partition.

**Open.** `OpenTransactionCutTest.aReplaceKeepsWhatIsCommittedInKafkaAfterItsRequest` is expected to fail.

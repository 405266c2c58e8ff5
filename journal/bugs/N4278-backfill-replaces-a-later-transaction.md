# N4278: a backfill replaces a transaction that commits after its request

**Found by** an independent tester (a model).

**How it showed.** A transaction of 70 events was open at a backfill's request, and committed 8 s later. The backfill succeeded, and all 70 were gone.
The manual does not say whether Kafka "had" them, but no reader of committed records could have put them into the files.

**Cause,** read from the code. The cut is the high watermark, since [W46](W46-open-transaction-counts-as-caught-up.md). That is right for other producers' records behind the transaction. Its own should be late, but a cut is one offset for each partition.

**Fix.** The cut reads the batches behind the first open transaction, and lies after the last committed one (`UnstableTail`). Open transactions after that are late, and the backfill no longer waits for them.
If one lies before it and then commits, the task reports that, and the request is refused if its hours had rows to come. See [the options](../kafkas-elections-and-transactions.md).

**Cost.** The cut fetches those batches, for up to a second. If that does not suffice, it is found late. So beside large transactions, or ones that are mixed with other producers' records, a backfill of a live hour gets 409.

**Tests.** `OpenTransactionCutTest.aReplaceKeepsWhatIsCommittedInKafkaAfterItsRequest` failed before. That class's other test has the refusal, and `UnstableTailTest` the cases.

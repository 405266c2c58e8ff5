# N4270: after a second unclean election, a reset counts rows twice

**Found by** an independent tester (a model).

**How it showed.** An unclean election cut a log back from 200 records to 100, and the stream stopped. The new leader then failed, and the old one came back with its whole log.
A reset to 100, which the error gave, got 200 without `readAgain`, and the table had 300 rows of 200 events. With a reset after each election it had 350 of 250.

**Cause,** read from the code. `StopPartition.lostFrom` counts as certain for good, and lowers `Offset.taken`. Nothing watches a stopped partition, and a reset forgets the epochs of what was read.

**Fix.** Kafka never gives two records the same offset and epoch. So a stop says whether a later leader's epochs showed the loss, and the reset then keeps the lost offsets with their epoch (`LostRecords`).
Tasks pass over those records if they come back (`ReturnedRecords`). Where the lost records' epoch is not known, they stop the partition. See [the options](../kafkas-elections-and-transactions.md).

**Cost.** A partition keeps up to 16 losses. Until it has read past them, its records are checked one by one, which was not timed. A loss that was found before the upgrade was finalized is not remembered.

**Tests.** `PartedLogsTest.aResetReadsNothingTwiceOnceTheOldLogIsBack` failed before. `ReturnedRecordsTest` and `ResetRulesTest` have the cases.

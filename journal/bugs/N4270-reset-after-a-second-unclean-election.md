# N4270: after a second unclean election, a reset counts rows twice

**Found by** an independent tester (a model).

**How it showed.** An unclean election cut a log back from 200 records to 100, and the stream stopped. The new leader then failed, and the old one came back with its whole log.
A reset to 100, which the error gave, got 200 without `readAgain`, and the table had 300 rows of 200 events. With a reset after each election it had 350 of 250.

**Cause,** read from the code. `StopPartition.lostFrom` counts as certain for good, and lowers `Offset.taken`. Nothing watches a stopped partition, and a reset forgets the epochs of what was read.

**Open.** `PartedLogsTest.aResetReadsNothingTwiceOnceTheOldLogIsBack` is expected to fail.

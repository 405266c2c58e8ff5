# L18: a cut log is forgotten when its task moves

**Found by** an independent tester, which was a model.

**How it showed.** A stream had stopped because its log was cut back. The log grew again, the writer restarted, and the stream ran on and
skipped records.

**Cause.** Only the task knew of the loss.

**Fix.** `StopPartition` stores it with the table's offset before it is shown. Successors and recreated streams leave the partition alone
until it is reset by number.

**Test.** `StreamTaskTest.aPartitionThatWasCutBackStaysStoppedUntilItIsReset`.

**Cost.** A restart of the writer does not try such a partition again.

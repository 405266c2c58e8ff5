# N4276: an erased key returns after a stop for expired offsets

**Found by** an independent tester (a model).

**How it showed.** A key of a dimension table was erased. The stream was reset to offset 0, which had expired, and then to `earliest`. The key was back, from a record older than the erasure.

**Cause,** read from the code. `PartitionReader` reports expired offsets as a loss of all that was read, though after a reset backwards most of that is still there. `TombstoneRules.beforeReset` then lowers the tombstones' offsets to 0.

**Open.** `ErasedKeysRecordsTest.afterAStopForOffsetsThatHaveExpired` is expected to fail.

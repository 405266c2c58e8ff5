# N4276: an erased key returns after a stop for expired offsets

**Found by** an independent tester (a model).

**How it showed.** A key of a dimension table was erased. The stream was reset to offset 0, which had expired, and then to `earliest`. The key was back, from a record older than the erasure.

**Cause,** read from the code. `PartitionReader` reports expired offsets as a loss of all that was read, though after a reset backwards most of that is still there. `TombstoneRules.beforeReset` then lowers the tombstones' offsets to 0.

**Fix.** A stop names expiry as its cause, and that lowers nothing. The next reset is still let through, since committed records can only lie past an expired position if a reset has asked for them again.

**Cost.** One field in `StopPartition`, and one in the catalog.

**Tests.** `ErasedKeysRecordsTest.afterAStopForOffsetsThatHaveExpired` failed before. `ResetRulesTest.expiryLetsOneResetThroughAndForgetsNothing` checks the guard.

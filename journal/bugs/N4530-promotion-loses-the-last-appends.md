# N4530: a promotion without the original loses the last commits

**Found by** a review of the journal and the manual, by a model.

**How it showed.** [The standby's drills](../standby.md) lost the last 9 to 16 s of acknowledged changes.

**Cause.** A commit is acknowledged before the follower has copied it. `--from` now catches up or refuses (N4310), but it needs the original's storage. A fix would make commits wait for the standby.

**Not fixed.** No fix has been tried since that review. The marked test is `StandbyTest.anAcknowledgedAppendOutlivesTheOriginalsStorage`.

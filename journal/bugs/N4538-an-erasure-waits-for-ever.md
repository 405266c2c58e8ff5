# N4538: an erasure waits for ever for a snapshot or a store

**Found by** a review of the journal and the manual, by a model.

**How it showed.** The job stays `running` while an earlier named snapshot has its table. It also does while a store is down, which the test does not show.

**Cause.** An erasure rewrites the table but not its snapshots, whose files keep the rows. So it rightly does not report success.

**Not fixed.** No fix has been tried since that review. The marked test is `ErasureRulesTest.anErasureEndsThoughAnEarlierSnapshotHasItsTable`.

# N1740: after a restore, an erasure passed over a store that was down

**Found by** an independent tester, which was a model.

**How it showed.** A store went down with the replicas. After `restore`, an erasure succeeded while that store's disk held the value.

**Cause.** A restore ends all sessions without recording their nodes, so the wait of [N1631](N1631-erasure-passes-over-nodes-disks.md) did not know of the store.

**Fix.** A restore in place records every store of the latest state that it can read as stopped, until it opens a session or is forgotten. That includes stores that joined after the backup.
The first idea was to record them where sessions end. That would have missed the later stores, and made a copy's erasures wait for the original's stores.

**Test.** `GoingBackTest.storesAreRememberedUntilTheyReturnEvenIfTheyJoinedAfterTheBackup`.

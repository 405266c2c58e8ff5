# N611: a lost rollup fails the queries that share it

**Found by** deleting a month's rollup under a cluster with one store. 2 of 100 queries failed before the rollup was dropped.

**Cause.** A store avoided a lost file only in its next scan, and the router had no other store to ask.

**First fix.** The store repeated the scan from segments by itself. It could not do so where several requests share a layer, since all must choose alike.
Those failed until the catalog dropped the rollup, and a named snapshot never drops one.

**Fix.** The store names the rollup, and the router repeats the query without it. That replaced the store's own repeat. Doing without all rollups would have been simpler, but a month of one key is then 720 files.

**Tests.** `StoredRollupsTest.aLostFileFailsNoQueryOnASplitSlot` for stores, and `SlowStoresTest.aLostRollupIsLeftOutOfEveryLeg` for the router.

# N1932: a test killed a sole replica before it had recorded its cluster's id

**Found by** a run of CI at a load average of 140, in `LostDiskTest.aSoleReplicaResumesIntactButNotRolledBack`.

**How it showed.** The intact replica refused its own storage as another cluster's.

**Cause.** It had led for 0.8 s when it was killed. Neither its folder nor its catalog had the id yet, and there was no backup. Such a replica knows its storage by reading one of its segments,
and this test's pushes name files that were never stored. With real files it would have started.

**Fix.** The test waits for the id before it begins. Its assertions and limits are unchanged. Nobody else has reviewed this change.

**Undone.** A later review, by another model, found that the wait hid a fault of the product. One upload that no commit names is enough for such a replica to refuse its own storage for good.
`LostDiskTest.aReplicaThatIsKilledAsItsFirstTermBeginsKnowsItsStorage` showed that, and the wait is gone.
A replica now writes the storage's id to `cluster-id.draft` before it begins a log, and trusts storage that has that id. The draft binds nothing, so a first start on the wrong storage is still harmless.

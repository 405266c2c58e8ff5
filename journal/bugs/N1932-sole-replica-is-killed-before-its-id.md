# N1932: a test killed a sole replica before it had recorded its cluster's id

**Found by** a run of CI at a load average of 140, in `LostDiskTest.aSoleReplicaResumesIntactButNotRolledBack`.

**How it showed.** The intact replica refused its own storage as another cluster's.

**Cause.** It had led for 0.8 s when it was killed. Neither its folder nor its catalog had the id yet, and there was no backup. Such a replica knows its storage by reading one of its segments,
and this test's pushes name files that were never stored. With real files it would have started.

**Fix.** The test waits for the id before it begins. Its assertions and limits are unchanged. Nobody else has reviewed this change.

# N1742: a store said that it was clear of an erasure before it had deleted the files

**Found by** an independent tester, which was a model.

**How it showed.** A paused store woke, the erasure succeeded, and the files stayed for 8 s. If the store was stopped then, they stayed until its next start.

**Cause.** The store answered from its images alone, but its cache keeps a released file for 8 s.

**Fix.** Before it answers, the store deletes every file that no kept image reads. It says no while a scan reads one.
A first draft said no while a scan read any released file. Under load that is common, so a large cluster's stores would seldom all have said yes at once.

**Test.** `SegmentCacheTest.anErasureTakesAReleasedSegmentAtOnceUnlessAScanReadsIt` covers the cache's part. Only the tester's script covers the store's use of it.

# W71: a router that was catching up called a table unknown

**Found by** `RollingRestartTest`, in one run of CI. That test had failed there before, and nobody had seen why. This time the summary had its first line, and the nodes' logs were kept.

**How it showed.** Seven seconds after a router's restart, on starved cores, queries got 400 with `Table clicks not found`. A client does not try that again.

**Cause.** A new router's first timeline is a snapshot that the leader keeps ready, and may be far behind. An earlier fix made planning wait for the router to catch up, but only for 2 s.
After that it planned on the first timeline after all. A router that woke from a pause could do the same with a table or column that had been added meanwhile.

**Fix.** Planning uses only snapshots that the router serves. If it fails on a stale one, the query waits as its scan would, and is planned again. So it gets an answer, or the scan's own 429 or 503.
System tables still answer while scans must wait.

**The same mistake elsewhere.** A tester of this fix got an unmarked 404 for a table from a router that had just woken. The routes that show the catalog now ask the leader before they say so, and give 503 without one (`CatalogLinkTest`).

**Wrong guesses.** For two releases this test's failures were put down to cold nodes that refuse queries (K16 and K20).

**Test.** `SqlServiceTest`. Its stand-in for the router now never catches up within the bounded wait.

**Cost.** A query whose plan is not cached changes threads once more.

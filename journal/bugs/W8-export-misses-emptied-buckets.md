# W8: an export mixed two versions when a replace emptied buckets

**Found by** an independent tester, which was a model. A `DELETE` emptied two hours between two pages, while appends kept the count up.

**Cause.** The export compared only buckets with a version above 0, and an emptied bucket is not listed at all.

**Fix.** `BucketVersions` lists every bucket and the table's id, at confirmed commits before the first page and after the last. A bucket that has
gone or changed its version fails the export. That covers retention, and a replace with no parts.

**Test.** `InterferenceTest.anExportFailsIfBucketsAreEmptiedWhileOthersGrow`.

**Cost.** Two lists of the table's buckets, and two questions to the leader.

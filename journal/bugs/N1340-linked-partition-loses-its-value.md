# N1340: a local backfill lost the value of a partition that was a link

**Found by** an independent tester, which was a model. A symbolic link named `country=DE` gave null, with a warning. As a `file://` URI it gave `DE`.

**Cause.** The command read partitions from the folder's real path.

**Fix.** It reads them from the path that was named, if a link in that path is named like a partition. Otherwise the real path still counts, so that a link `latest` to `day=5` goes on giving its day.

**Test.** `LakeTest.aLinkThatIsNamedLikeAPartitionGivesItsValue`.

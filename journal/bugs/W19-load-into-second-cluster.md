# W19: a load into a second cluster wiped the record of the first

**Found by** an independent tester, which was a model. A file was loaded in part, fixed, tried on staging and then finished, and its first rows
counted twice.

**Cause.** One record served all clusters, and was begun again whenever the table lacked its producers.

**Fix.** Records are kept by the cluster's id, which the timeline endpoint gives. That alone would miss a copy of a cluster, or a table that stands
in for a dropped one, so `LoadRecords` also keeps every attempt of the last 6 days, and goes on with the latest that the table has. A record of
an earlier release counts as one of them. A backfill's record is kept by cluster too.

**Tests.** `RerunsElsewhereTest.aTryOnAnotherClusterLeavesTheRecordOfThisOne` and `LoadRerunsTest.aTryOnAStandInLeavesTheRecordOfADroppedTable`.

**Cost.** The commands need a router of this release.

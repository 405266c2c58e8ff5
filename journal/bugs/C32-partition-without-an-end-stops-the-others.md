# C32: a partition whose leader would not tell its end stopped the healthy ones

**Found by** an independent tester, which was a model.

**How it showed.** A broker died and left one partition below `min.insync.replicas`. After a writer's restart, its task read no partition at all, and the stream said `running`.

**Cause.** The new leader served fetches, but refused to tell the log's end. The task took any answer to a fetch to mean that the partition was back, looked the topic up again, and so went round without end.

**Fix.** A partition with no known range is not fetched. `UnknownEnds` asks for its end twice a second, beside the other partitions' fetches, and the stream says that it has stalled.

**Test.** `DoubtfulLeadersTest.aPartitionWithoutAnEndHoldsUpNoOtherAndIsReportedUntilItIsBack`.

# N4167: REPEATABLE READ fails for a mere compaction

**Found by.** An independent tester (a model).

**How it showed.** After 15 s a query gets 40001, though no row has changed.

**Cause.** A compaction makes a new version of a bucket, which `SameRows` cannot tell from that of a replace.

**Still open.** A bucket would have to keep the last version that changed its rows, which is a change of the stored timeline.

**Test.** `CompactedRowsTest`

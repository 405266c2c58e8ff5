# N4447: an index that pandas keeps only in its metadata becomes null

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A lake append stored null for evenly spaced ids, with no warning.

**Cause.** pandas writes no column for a `RangeIndex`, and its metadata is not read.

**Still open.** No fix has been tried.

**Test.** `ParquetWritersTest.anIndexThatPandasKeepsOnlyInItsMetadataIsRead`

# N4065: `load` filled a swapped table by the old table's `expr`

**Found by** an independent tester (a model).

**How it showed.** 2,737,857 rows were computed by another table's expression, and half of them should have been filtered. The command exited with 0.

**Cause.** The command makes rows by the definition that it read at its start, and a batch shows only names and types.

**Fix.** Each batch carries a digest of the fields, paths, expressions and filter, which the router compares with the table that it sends the batch to. It is a header, since the bytes of a batch must stay those that an earlier run has sent. To hold the table's id would have missed a `PUT`, and stopped a load at a harmless swap.

**Cost.** Such a load stops half way, and the file's interval must be backfilled. A router that has yet to hear of a `PUT` still passes a batch.

**Test.** `RecreatedTableTest.rowsThatACommandHasMadeGoToNoTableThatWouldMakeOthers`.

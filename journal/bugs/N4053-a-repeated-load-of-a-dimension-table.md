# N4053: a repeated `load` undid a dimension table's later changes

**Found by** an independent tester (a model).

**How it showed.** The same command wrote a file's rows over an `UPDATE` and a `DELETE`, and exited with 0.

**Cause.** Such a load kept no record, on the grounds that it doubles nothing.

**Fix.** The table remembers the file by its path and its bytes. An interrupted load goes on at its next batch. A file that returns to earlier contents, and any file for an empty table, is loaded.

**Cost.** To reset some rows from an unchanged file takes `--as`.

**Test.** `TakenFilesOnClusterTest.aRepeatedLoadLeavesADimensionTableAlone`.

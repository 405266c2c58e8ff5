# N4455: an `INSERT` is dropped though it differs in a derived column

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After an erasure, a column with an `expr` is added. An `INSERT` has the erased row's values, and a value of its own in that column. It gets 200 for 0 rows. Release 0.6.0 does the same.

**Cause.** `EventColumns.telling` takes such a column to follow from the others, but stored rows are not derived again.

**Fix.** For the few rows that fit a digest, the expression is computed. A row with another value there is refused as doubtful. So is one with a value in a column whose expression reads that column itself.

**Cost.** One small query for each batch that has such a row.

**Test.** `TombstonesTest.aStoredRowThatDiffersInAnAddedDerivedColumnIsNotDropped` failed before.

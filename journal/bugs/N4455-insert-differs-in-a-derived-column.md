# N4455: an `INSERT` is dropped though it differs in a derived column (open)

**Found by.** An independent tester (a model), on real processes.

**How it shows.** After an erasure, a column with an `expr` is added. An `INSERT` has the erased row's values, and a value of its own in that column. It gets 200 for 0 rows. Release 0.6.0 does the same.

**Cause.** `EventColumns.telling` takes such a column to follow from the others, but stored rows are not derived again.

**Why it stays.** A writer cannot tell those rows from the ones that `load` has derived. It would have to compute the expression for each row that fits a digest.

**Test.** `TombstonesTest.aStoredRowThatDiffersInAnAddedDerivedColumnIsNotDropped`, marked as a known bug.

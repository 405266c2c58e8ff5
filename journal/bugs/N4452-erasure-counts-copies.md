# N4452: an erasure counted the undo history's copies of its rows

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After a `DELETE` of one other row, an erasure of 300,000 rows failed, since 100,000 "would get no tombstone". The bound is 500,000.

**Cause.** Distinct digests were counted only before each hidden segment, and then all its matching rows took room.

**Fix.** Hidden rows are taken in slices that fit the room, and the digests are counted again after each.

**Test.** `TombstonesTest.copiesInTheUndoHistoryTakeNoRoom`.

# N4451: an erasure failed on a row that only the undo history had

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An erasure by `CAST(u AS BIGINT) = 7` failed on `'n/a'`, and advised correcting it. After that row was deleted it still failed, even with `acceptLoss`. So did a division by a zero that had been corrected.

**Cause.** Since [N4209](N4209-erasure-after-a-delete.md), the statement also runs on the undo history.

**Fix.** A hidden segment that fails is halved until the failing rows stand alone. One on which the filter fails is no match. One on which only an assignment fails keeps its tombstone.

**Cost.** Each such row takes a few more scans.

**Test.** `TombstonesTest.aRowOfTheUndoHistoryDoesNotFailAnErasure`.

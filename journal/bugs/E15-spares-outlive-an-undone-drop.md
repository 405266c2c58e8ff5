# E15: an erasure misses a unique table's spares after an undone drop

**Found by** an independent tester, which was a model.

**How it showed.** A table with a spare was dropped, and brought back after the spare's revision had ended. An erasure then succeeded, and the spare kept the value.

**Cause.** Spares go when their revision ends, but not while their table is dropped. An erasure freed them only by ending revisions.

**Fix.** An undo and an erasure each drop every spare that no revision needs. The second clears those that 0.4.0 has left.

**Test.** `InboxRulesTest.undoingADropBringsBackNoSpareThatNoUndoNeeds`.

**Cost.** None. The fix needs version 5 of the rules.

# N4063: an erasure could be undone through the table from before a rebuild

**Found by** an independent tester (a model).

**How it showed.** After a rebuild, a swap and the drop of the old table, an erasure succeeded. The undo of the drop then gave the person's row.

**Cause.** An erasure ended only the histories under its table's name.

**Fix.** Tables remember those that they were swapped with, and an erasure ends the histories of the dropped ones among them. A swap is also refused if the copy lacks a correction or an erasure of its original.

**Cost.** Such a drop cannot be undone after an erasure.

**Test.** `SwapRulesTest.anErasureEndsTheUndoOfTheDroppedOriginal` and `aCorrectionSinceTheCopyIsNotLost`.

# N4826: a copy's undo history brings an erased row back

**Found by** an independent tester (a model), on real processes.

**How it showed.** A row was deleted from a table and from its copy, and then erased from the table. After the swap, an undo showed it again.

**Cause.** The erasure changed no bucket, so `CopyGaps` asked for no twin. An undo does not look at the tombstones that its table has got since.

**Still open.** Asking for the twin would not cover a copy that is filled again, whose history also keeps the rows. `SwapRulesTest.theCopysUndoHistoryBringsNoErasedRowBack` shows it.

# N4453: a row that retention had taken first got no tombstone

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A mistaken retention was removed, and a person was erased, which ended its undo. Sending the lost days again brought the person back. Release 0.6.0 does the same.

**Cause.** [N4209](N4209-erasure-after-a-delete.md) searched only the history of corrections.

**Fix.** The erasure searches that of retention too.

**Cost.** It also reads what retention has dropped within `undoFor`.

**Test.** `TombstonesTest.aRowThatRetentionHadTakenGetsATombstoneToo`.

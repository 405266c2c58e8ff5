# N4207: a late row ended the undo of a retention step

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A mistaken retention was removed, and one late row came for an archived day. It went into the archive, and the undo got 409 for every day of the step.

**Cause.** Workers built an archive again for any late row, whatever the table's retention. That gave the archive another commit, for which the undo is refused.

**Fix.** Workers leave such a day alone while it is within the retention. The catalog refuses the build then, and for as long as the step can be undone.

**Cost.** Late rows stay up to `undoFor` longer, and queries read them beside the archive.

**Test.** `ArchivesTest.aLateRowLeavesTheUndoOfRetentionAlone`.

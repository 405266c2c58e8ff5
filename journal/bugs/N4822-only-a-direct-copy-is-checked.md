# N4822: a swap back, or a copy of a copy, undoes an erasure

**Found by** an independent tester (a model), on real processes.

**How it showed.** A row was erased after a swap, and a second swap showed it again. So did two renames back. A copy that was filled from another copy was also swapped in without the erasure that it lacked.

**Cause.** `CopyGaps` exists only from a table to its direct copy, and only until that takes its place.

**Still open.** A swap back is how a bad rebuild is given up, so it should be refused only for erasures. `SwapRulesTest.aSwapBackUndoesNoErasure` shows it.

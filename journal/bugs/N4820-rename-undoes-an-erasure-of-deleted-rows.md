# N4820: a rename undoes the erasure of rows that were deleted first

**Found by** an independent tester (a model), on real processes.

**How it showed.** A table was copied. A row was deleted from the original, and then erased. The copy was renamed to the original's name, and queries showed the row again.

**Cause.** The erasure found the row only in the undo history, so it changed no bucket. The rename looked at no ordinary correction.

**Fix.** The copy needs every correction up to the original's last erasure.

**Cost.** A rename can give up only the corrections that came after that erasure.

**Test.** `SwapRulesTest.alsoOneThatFoundItsRowsOnlyInTheUndoHistory` failed before.

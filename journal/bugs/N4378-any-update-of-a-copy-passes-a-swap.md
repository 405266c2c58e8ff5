# N4378: any correction of a copy lets a swap undo its original's

**Open. Found by** an independent tester (a model).

**How it shows.** A copy gets an `UPDATE`, and a row is then erased from the original. The swap passes, and queries show the row again.

**Cause.** The catalog cannot tell whether two corrections are the same one, and either table may get it first.

**What a fix needs.** A comparison of the statements, or a search of the copy for the original's tombstones.

**Test.** `SwapRulesTest.anUpdateOfTheCopyDoesNotStandForALaterCorrection`, marked as a known bug.

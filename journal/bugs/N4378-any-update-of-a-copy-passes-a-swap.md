# N4378: any correction of a copy lets a swap undo its original's

**Found by** an independent tester (a model).

**How it showed.** A copy gets an `UPDATE`, and a row is then erased from the original. The swap passes, and queries show the row again.

**Cause.** The catalog cannot tell whether two corrections are the same one, and either table may get it first.

**Fix.** Each table lists its latest 64 corrections, with a digest of each statement that leaves out the table's name. Each one that came after its piece was copied needs its twin in the copy. See [the options](../what-a-copy-lacks.md).

**Cost.** Another statement with the same effect no longer counts, nor does an undo. The interval must then be copied again.

**Tests.** `SwapRulesTest.anUpdateOfTheCopyDoesNotStandForALaterCorrection` failed before. The tests after `aFileThatComesBetweenTwoPiecesIsNotSkipped` have the other orders.

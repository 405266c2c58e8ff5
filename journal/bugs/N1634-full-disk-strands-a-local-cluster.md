# N1634: on a full disk, `down` stopped nothing and `start` left a stray node

**Found by** an independent tester, which was a model.

**Cause.** Both write `cluster.json`. `down` did so before it stopped anything, and `start` kept a child whose pid it could not record. The next `up` found its port taken.

**Fix.** `down` warns and goes on. `start` and `up` kill a child that they cannot record.

**Test.** `BinVarveTest.noNodeIsLeftRunningBecauseTheClustersFileCannotBeWritten`.

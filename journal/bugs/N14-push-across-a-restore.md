# N14: a push across a restore keeps a column that was taken away

**Found by** an independent tester, which was a model.

**How it showed.** A writer was paused while it parsed a batch, and a restore went back to before the column `cost`. The push got 200. A column `refund`
that was added later then held the costs, and as a string it made queries fail.

**Cause.** A restore ends sessions, which fences their objects, but a push names its object after it has parsed. The table's id survives a restore.

**Fix.** A batch names the commit whose definition read it, and gets 503 if a restore came between. The catalog also refuses any segment that is wider than its
table, which covers merges and replays.

**Left.** A merge or a replay that stays paused through both a restore and the addition of another column.

**Test.** `RestoredDefinitionTest`.

**Cost.** The catalog unpacks each new segment's totals once more.

**The marked test** of what is left is `RestoredDefinitionTest.soIsAMergeThatWasPausedUntilAnotherColumnTookThePlace`.

# N1660: the retention guard missed a bucket that a stream was writing

**Found by** an independent tester, which was a model. A rollup that was run again after retention had dropped its source's day overwrote a total of 1,000 with 0.

**Cause.** The table's book learnt of a drop only when the emptied bucket was forgotten. A stream's pending segment keeps the bucket for some seconds.
If the retention was lengthened in that time, the book never learnt of it.

**Fix.** From version 5 of the rules, the retention step itself records the drop. A drop that was missed before the upgrade was finalized stays unknown.

**Test.** `HistoryTest.aRetentionStepIsKnownThoughAStreamStillWritesItsBucket`, which fails without the fix. The tester's script now gets 409, whether or not the retention is lengthened.

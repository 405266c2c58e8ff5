# N80: answers were partial while both copies of a shard were down

**Found by** a review of the checks that had been loosened. Four scripts of the simulation once required a whole answer here.

**How it shows.** With three of four stores killed, answers have every committed row and are marked partial, until the leader has placed the shards again
and a store has caught up. The mark is true, but no writer is at fault.

**Cause.** A store that scans shards which it does not follow reads only files. It once asked every writer for each such scan, and
[that kept overloaded clusters down](../hundreds-of-processes.md).

**Fix.** Asking writers again would bring that collapse back. So the router keeps the marked answer, waits until a store follows the query's shards, and runs the query once more.
If the wait ends first, or the second run fails, it gives the marked answer. So no query fails that did not before.

At first a query waited for half of its timeout, which in the simulation is 6 s. That fell just short of a store's lease of 4 s and the leader's grace of 2 s. It is now three quarters.

**What is still marked.** Without a leader nothing is placed, and a query of several parts is pinned to a commit that the new store will never hold. [The manual](../../docs/concepts/guarantees.md#what-an-answer-holds) has the bounds.

**Test.** `ScatterTest.losingBothCopiesOfManySlotsMarksNoAnswer` is the old check, unchanged. It had 103 of 110 rows.
With two of three real stores killed, none of 376 answers failed or was marked, and the slowest took 6.2 s.

**Cost.** Such queries take about 6 s, and are scanned twice.

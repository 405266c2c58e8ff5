# C35: a load that was repeated after a restore ran out of heap

**Found by** an independent tester, which was a model. It went back to a backup from early in a load of 12 million rows, and ran the load again.

**Cause.** A load sends nothing until every batch in its record has proved unchanged, and it held the missing ones until then. After an interruption those are few. After a restore they are all that was lost.

**Fix.** It reads the recorded batches once to compare them, and again to send them.

**Test.** `RerunsElsewhereTest.aLoadAddsMoreThanItsHeapHoldsToAClusterThatHasGoneBack`. **Cost.** A repeated load parses twice what an earlier run sent. A first load is as it was.

**The test then failed once, out of heap,** and a plain load did too with 185 MiB in place of its 192. The command gave its whole heap to readers, at 80 MiB each, and two of them with the requests under way kept 141 MiB alive.
It now sets 30 MiB aside first, so such a heap has one reader.

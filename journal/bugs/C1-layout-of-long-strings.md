# C1: a repeated `LIKE` on long strings killed every store

**Found by** two independent testers, which were models. After some dozens of the same cheap count, both copies exited with a full heap.

**Cause.** A filtered column becomes a layout's dimension. Deriving was bounded in cells, while the dimension's strings were joined,
decoded and copied four more times outside any budget.

**Fix.** A dictionary tells a string's length without decoding it. Every way of making a derived rollup adds those lengths up first, and
gives up if six copies would not fit the deriving thread's heap. Joining the files' strings draws on that heap too, and so does the
rehearsal of recent queries on a new file. The query is then answered from the files.

**Test.** `LayoutsTest.aSummaryIsMadeOnlyIfItsStringsFitTheHeapForDeriving`, and `MemorySweepTest.longStrings` on real processes.

**Cost.** No rollup holds more strings than a sixth of a deriving thread's heap: about 10 MiB on the least store.

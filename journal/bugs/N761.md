# N761: stores that all hang delay merges by two seconds (open)

**Found by** restoring a test whose limit had gone from 1 s to 3 s.

**How it shows.** Three small appends are still three segments after a second if stores do not answer. They are one if stores answer, and after three seconds in any case.

**Cause.** A merge waits 2 s for stores to load its output, where it waited 400 ms. That was [chosen](../merge-pace.md), so this is a known cost of the design.

**Partly fixed.** Once half of the stores have loaded the output, each of the others must answer a status call in 400 ms, or is not waited for. So one hung store no longer costs the 2 s.
The same call to all stores from the start would close this bug. We left that out, since stores that are all overloaded also answer late, and the wait is [the only brake on thin merges](../merge-pace.md#waiting-for-stores).

**Tried, and not kept.** Both ways of closing it make acknowledged pushes later on overloaded stores. That breaks promise 4, and a late merge breaks none.
This is `CollapseTest`'s longest lag at a weight of 200, on seeds 1 to 10:

| A merge waits | Seven seeds with tiny outputs | Seeds 3, 9 and 10 |
| --- | --- | --- |
| As now | 2.0 to 2.6 s | 5.1, 5.0 and 6.1 s |
| Only for stores that answer a status call in 400 ms | 2.1 to 2.9 s | 7.7, 5.8 and 7.1 s |
| 400 ms at most | 2.6 to 3.9 s | 6.4, 6.3 and 8.6 s |

**Tests.** `SlotMovesTest.mergesDoNotWaitLongForAStoreThatHangs`, and for what is left `MergesTest.manyWritersCommitsBecomeOneSegmentWithinASecondEvenIfStoresHang`.

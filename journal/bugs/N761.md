# N761: stores that all hang delay merges by two seconds (open)

**Found by** restoring a test whose limit had gone from 1 s to 3 s.

**How it shows.** Three small appends are still three segments after a second if stores do not answer. They are one if stores answer, and after three seconds in any case.

**Cause.** A merge waits 2 s for stores to load its output, where it waited 400 ms. That was [chosen](../merge-pace.md), so this is a known cost of the design.

**Partly fixed.** Once half of the stores have loaded the output, each of the others must answer a status call in 400 ms, or is not waited for. So one hung store no longer costs the 2 s.
The same call to all stores from the start would close this bug. We left that out, since stores that are all overloaded also answer late, and the wait is [the only brake on thin merges](../merge-pace.md#waiting-for-stores).

**Tests.** `SlotMovesTest.mergesDoNotWaitLongForAStoreThatHangs`, and for what is left `MergesTest.manyWritersCommitsBecomeOneSegmentWithinASecondEvenIfStoresHang`.

# N2564: a flood left scans in a store for good

**Found by** CI, once in three runs. Thirty seconds after the flood of `OverloadTest.moreQueriesThanAStoreTakesGet429`, the store still held scans. It logged nothing. It was never released.

**Cause.** A scan that gets a short place, and finds that its flood now waits in another line, moves there. That frees the place for the next, which does the same.
Since each I/O thread got its own line, this ran as callbacks within callbacks, where the single gate had used a loop. With enough scans waiting, the stack overflows, the futures swallow the error, and the scans that had just got places are never told.

**How sure this is.** `ScanGateTest.thousandsOfWaitingScansFollowTheirFloodToAnotherLine` stranded all four places before the fix. That the failure in CI had this cause is inferred, since its store left no trace.

**Fix.** Beyond 32 levels, a thread puts off what it has to tell until its outermost call. Shallow calls stay as they were, because a scan runs on its I/O thread at once only if its place is there when it asks.

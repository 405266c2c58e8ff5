# N1540: a test hung CI for 90 minutes

**Found by** CI, on a commit that passed three other times. Only the last 145 lines of its output were kept.
In them three classes of `core` run at a time, where a passing run has four. So one fork was stuck in one of the 267 earlier classes.

**Reproduced.** The 204 quickest of those ran in a loop in one JVM, on three busy cores. `CatalogLinkTest` hung in the second round.
Alone in a loop it hung after 1, 2 and 4 passes. CI left no dump of its threads, so that it hung in this same test is inferred.

**Cause.** The test is wrong, and the product is not. The router begins to wait for a commit on a virtual thread, while the test's thread applies that commit.
If the router came first, `MemoryMetadata` put the wake-up and the timeout on a `VirtualLoop` that nobody ran. The test sat in `join()`.
It had `@Timeout(60)`, but that only interrupts, and `join()` ignores interrupts.

**Fix.** The feed now catches up on the router's own call, in one case before the wait begins and in another after. The second order had never passed.
The new test passed 2,000 times in the same loop.

**The whole kind.** `Watchdog` ends a test JVM in which nothing has started or finished for 15 minutes, and prints the test's name and all threads.
`bin/test` ends a part that is silent for 25 minutes, and names its unfinished classes. Each was seen to do so, on a test and a part that were made to hang.

**Not chosen.** JUnit's default timeout with `SEPARATE_THREAD` moves each method off the thread that constructed the test, which the simulation's `World` forbids.
It covers no constructor or source of arguments either. A bound on a part's whole time would have to follow the machine's size.

**Wrong guesses.** `SmallCacheTest`, `ManyCallsTest`'s child processes, and `VARVE_SEED`. A search for tests that start threads missed this one, whose thread the product starts.

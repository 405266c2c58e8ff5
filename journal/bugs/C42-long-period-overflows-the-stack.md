# C42: a very long period overflows a store's stack

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `TIME_CEIL(__time, 'P10000Y', NULL, 'CET')` got 500 with a `StackOverflowError`. In one of two runs of a few such queries, the store then ended. Its last words were not kept, so that link is inferred.

**Cause.** To find where a period's run ends, `TimeBuckets` made one recursive call for each change of clocks in it.

**Fix.** Only a change within two days of an end can interrupt a period, so the search skips what lies between. A loop in place of the recursion would have kept a store busy for millions of changes.

**Test.** `TimeBucketsTest.aPeriodOfMillenniaDoesNotWalkThroughEveryChangeOfClocks`.

**Cost.** None.

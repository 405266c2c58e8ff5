# K27: a request that was stuck on a store that otherwise answered was never hedged

**Found by** reasoning, when hedging was designed.

**Cause.** Only a store's silence began a hedge, so that a busy cluster would not run its heavy queries twice.

**Fix.** A call is also hedged once it has taken 2 s and a third of its time, if that store's replies usually take under 250 ms. The budget of
one repeat in ten queries still holds.

**Test.** `ScatterTest.aRequestThatIsStuckOnAStoreThatAnswersAllElseIsHedged`.

**Cost.** On a quick cluster, a query that really needs over a third of its timeout runs on both copies.

**Not fixed.** K27 also names the export of one crowded millisecond, which scans it once for each page. Its rows are right.

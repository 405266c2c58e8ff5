# C45: a short export with many terms killed its worker

**Found by** an independent tester, which was a model. An export of 565 characters over one row ran three workers out of memory in 19 s. As a query it got 413.

**Cause.** Each term has arrays of about 9 KB, and twelve nested subqueries doubled the terms twelve times. Those arrays were charged only to a node's pool for queries, and jobs have none.

**Fix.** Without a pool, they may take twice the scan's limit. Counting them within that limit would refuse wide exports that succeed.

**Test.** `ManyCallsTest.termsAreBoundedWithoutAPoolToo`. The sweep had missed it, since its calls are many and not deep. It now has such a case.

**The same gap, by reading.** A lookup's decoded index is also charged only to the pool. Its rows have a limit of their own.

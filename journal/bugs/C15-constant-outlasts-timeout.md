# C15: a slow constant ignores the timeout

**Found by** an independent tester, which was a model.

**How it showed.** Three `LIKE`s of constants took 5 s with a timeout of 0.5 s, and the second time held up the router's `/health`.

**Cause.** Constants had no deadline, one call could not be stopped, and a cached plan was filled on the I/O thread.

**Fix.** The binder and every constant check the query's deadline, and `LIKE`, searches and trims check it about every million steps, on stores too. A
plan whose constants build or search text is filled on the pool.

**Test.** `StatementsInTurnTest.slowConstantsEndWithTheTimeout`.

**Cost.** A reading of the clock for each constant. A query with a constant such as `LOWER(?)` changes threads once.

# N4174: a failed Parse kept the unnamed statement before it

**Found by.** The author of the fix for N4151 (a model), whose comparison ignored an error.

**How it showed.** After a Parse with a syntax error, a Bind of the unnamed statement gave the rows of the query before.

**Cause.** That statement was replaced only once its successor had been read.

**Fix.** A Parse closes it first, as in Postgres.

**Cost.** None.

**Test.** `PostgresTest.aFailedParseLeavesNoEarlierStatementToRun`

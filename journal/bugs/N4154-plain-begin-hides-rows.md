# N4154: a plain BEGIN hid acknowledged rows

**Found by.** An independent tester (a model).

**How it showed.** With psycopg's defaults, a query lacked rows of 10 s before, and had no mark.

**Cause.** Every transaction read one commit, and psycopg opens one unasked.

**Fix.** The default is `READ COMMITTED`, as in Postgres.

**Cost.** A program that counted on one commit must ask for it.

**Test.** `PostgresTest.aPlainTransactionReadsTheLatestCommit`

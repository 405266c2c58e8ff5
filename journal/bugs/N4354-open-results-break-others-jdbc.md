# N4354: a tenant's open JDBC results pushed out those of others

**Found by.** An independent tester (a model).

**How it showed.** Beside 40 open results of a tenant, each of an admin's long reads failed, and its prepared statement was gone.

**Cause.** All callers shared one cache, which preferred what had been read often, and so dropped each newcomer.

**Fix.** `JdbcStatements` drops the oldest result of the caller that holds most, and keeps its SQL.

**Cost.** Each fetch takes a lock that all JDBC clients share, for a few look-ups.

**Test.** `JdbcStatementsTest`

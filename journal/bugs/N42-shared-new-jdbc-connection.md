# N42: threads that share a new JDBC connection fail (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** At `/v1/jdbc`, several threads use a connection for the first time together, and some get `NOT_FOUND`. It came with W15's fix.

**Cause.** Each thread is told to reopen the connection, and `JdbcConnections.open` drops the statements that the others have made since.

No fix has been tried, and there is no test yet.

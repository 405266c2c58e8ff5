# W4: after a restart, a JDBC statement ran another's SQL

**Found by** an independent tester, which was a model. An old prepared statement gave a new one's answer, and an open result went on with another
query's rows.

**Cause.** Each router process numbered statements from 1, and the driver keeps its statements when it reopens a connection.

**Fix.** Numbers are random, of 31 bits, and belong to their connection. The protocol's `fetch` names nothing but that number, so an old one can
still meet one of a connection's open statements, once in 2^31 for each of those.

**Test.** `JdbcTest.statementsFromBeforeARestartAreNotTakenForLaterOnes`.

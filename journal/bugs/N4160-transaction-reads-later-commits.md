# N4160: REPEATABLE READ saw later commits

**Found by.** An independent tester (a model).

**How it showed.** `sys.segments` and `information_schema` followed the latest commit. After 15 s, so did a `LOOKUP` whose table's name was computed.

**Cause.** System tables read the served timeline, and a query's tables were guessed from its tokens.

**Fix.** Both read the transaction's timeline, and the plan names the tables.

**Cost.** After 15 s, a query on a system table fails with 40001 if any table has changed.

**Test.** `PostgresTest.aTransactionKeepsTheNamesOfItsCommit` and `aTransactionReadsOneCommitOrFails`

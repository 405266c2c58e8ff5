# N4169: an expression in ORDER BY reads an alias

**Found by.** An independent tester (a model).

**How it showed.** `SELECT -n AS n ... ORDER BY n + 0` sorts by the alias, and Postgres by the column.

**Cause.** Aliases hide columns throughout that clause.

**Still open.** The same statement over HTTP must keep its answer, and the binder does not know which protocol a statement came by.

**Test.** `PostgresTest.anExpressionInOrderByReadsTheColumnAndNotTheAlias`

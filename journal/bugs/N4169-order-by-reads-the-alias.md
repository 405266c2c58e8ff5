# N4169: an expression in ORDER BY reads an alias

**Found by.** An independent tester (a model).

**How it showed.** `SELECT -n AS n ... ORDER BY n + 0` sorts by the alias, and Postgres by the column.

**Cause.** Aliases hide columns throughout that clause.

**Fix.** Over Postgres it now has that meaning, by [a mode of the binder](../postgres-meanings.md). The same statement over HTTP keeps its answer.

**Test.** `PostgresTest.anExpressionInOrderByReadsTheColumnAndNotTheAlias`

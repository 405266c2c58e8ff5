# N4315: old writers misread or died of a new definition

**Found by** an independent tester (a model), on 0.6.0. Before the upgrade from 0.5.0 was finalized, a column named `__kafka_timestamp` was left null by old writers. A `where` with `ILIKE` made them end their sessions in a loop, which failed other tables' appends.

**Cause.** The leader's gate sees marks on fields, and cannot look into a name or into SQL. And a task that could not compile its table's SQL broke down, which hands on all of a writer's tasks.

**Fix.** Such a task now stalls with an error, and goes on when the definition changes. Release 0.7.0 cannot run beside 0.5.0, and gives no name a new meaning, so the first case cannot arise in an upgrade to it.
Nothing enforces that for later releases but a rule in `CONTRIBUTING.md`. Refusing every new `expr` or `where` until finalizing would, but it refuses ordinary work for as long as an operator keeps a way back.

**Test.** `StreamTaskTest.aDefinitionFromALaterReleaseStallsOnlyItsStream`.

# N4006: a statement with nothing to do acted when it was repeated

**Found by** an independent tester (a model).

**How it showed.** `DROP TABLE IF EXISTS; CREATE TABLE; INSERT` dropped its table at its second run. So did a late copy of the `DROP` from a paused router. An `INSERT … SELECT` of no rows wrote rows at its repeat.

**Cause.** An id was recorded only with a change, so neither "nothing to do" nor a refusal left a trace.

**Fix.** Both are outcomes under [one rule for every id](../request-ids.md).

**Cost.** A statement that was refused needs a new id, even once its cause is mended.

**Tests.** `RepeatsTest.aStatementThatMetNoTableLeavesALaterOneAlone`, `anInsertOfNoRowsIsRemembered` and `RepeatedWritesTest`.

# N4009: `CREATE TABLE IF NOT EXISTS … AS` waited for another's job

**Found by** an independent tester (a model).

**How it showed.** On a table that existed, it got 504 for an `UPDATE` of another table.

**Cause.** A statement with nothing to do gave the latest commit, and that was taken for its job's id.

**Fix.** `TableStatements.Ended` says whether anything was changed.

**Tests.** `RepeatsTest.aNeedlessCreateTableAsTakesNoOtherJobForItsOwn`.

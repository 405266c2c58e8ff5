# N4108: no job could read a snapshot's table after its rename or drop

**Found by** an independent tester (a model).

**How it showed.** `SELECT * FROM t AT SNAPSHOT 's'` answered, while `CREATE TABLE AS`, `REPLACE` and an export of it got 404.

**Cause.** The router required each source's name among today's tables.

**Fix.** It waits for, flushes and fences only those that exist. An export is filed under today's name of its table. One of a dropped table is [N4111](N4111-export-of-a-dropped-tables-snapshot.md).

**Cost.** None.

**Tests.** `DdlTest.jobsReadASnapshotsTableAfterItsRenameOrItsDrop`.

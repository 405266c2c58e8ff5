# N4104: a cached plan read past a view

**Found by** an independent tester (a model).

**How it showed.** A tenant queried `clicks` at a snapshot. The table was renamed, and a narrower view took its name. The same text went on showing the hidden column and row.

**Cause.** A plan was checked against its tables' columns and the views that it had read. The snapshot's table was unchanged, and nothing asked whether its name had become a view's.

**Fix.** Both kinds of plan ask that in one place, `ViewsRead.leadsTo`.

**Cost.** One more look-up of a name for each scan. [The design](../meaning-of-stored-sql.md) has the timing.

**Tests.** `ViewPlansTest.noPlanOfASnapshotReadsPastAViewThatHasTakenItsTablesName`.

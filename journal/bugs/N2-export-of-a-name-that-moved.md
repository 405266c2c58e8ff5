# N2: an export mixed two snapshots, or two tables, of one name

**Found by** a tester of the last round, which was a model. The snapshot was deleted and taken again, or the table dropped and loaded again,
between two pages.

**Cause.** Each page looks the name up anew, and only the count of rows was compared.

**Fix.** All answers from a snapshot must name one commit, and its definition must be the same at the end. Without a snapshot, the table's id must.

**Tests.** `InterferenceTest.anExportFailsIfItsSnapshotIsTakenAgain` and `anExportFailsIfItsTableIsCreatedAgain`.

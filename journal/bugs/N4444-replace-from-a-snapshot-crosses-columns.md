# N4444: a `REPLACE` from the table's own snapshot crosses columns that exchanged names

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `SELECT * FROM t AT SNAPSHOT` wrote each column's values into the other. An export of that time is refused.

**Cause.** A `REPLACE` matches columns by name, and a snapshot has the names of its time.

**Fix.** The binder refuses a `REPLACE` that copies a snapshot's column to its namesake, if that column lives on in the table under another name. The error gives the alias to write.

**Cost.** None.

**Test.** `DdlTest.aTableThatIsPutBackFromASnapshotKeepsEachColumnsValues` failed before.

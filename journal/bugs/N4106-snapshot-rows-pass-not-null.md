# N4106: rows `AT SNAPSHOT` passed `NOT NULL`

**Found by** an independent tester (a model).

**How it showed.** A table was dropped and created again with a `NOT NULL` column. A `REPLACE` from the old one `AT SNAPSHOT` stored null there.

**Cause.** A table's own rows may keep their nulls. `Operators.copiedFrom` compared names without their snapshots.

**Fix.** It compares the whole name. A snapshot's rows are now checked as another table's are, against tombstones too.

**Cost.** Restoring rows that are older than a column's `NOT NULL` needs a `COALESCE`.

**Tests.** `NotNullTest.aNullIsRefused`.

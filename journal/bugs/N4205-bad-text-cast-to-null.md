# N4205: a write cast `'1,200.00'` to null

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** An `UPDATE`, a `REPLACE`, an `INSERT ... SELECT` and an `expr` were all confirmed, with a total of 12.50 for 1,212.50.

**Cause.** `Coercion` was strict only for a write's own constants.

**Fix.** Every conversion of text fails where it would give null, unless the text is blank. Only `TRY_CAST`, and a written `CAST` in a query over HTTP or JDBC, give null. The query of an `INSERT` and one over Postgres carry a flag, which is part of their plans' key.
The check is a `COALESCE` with the `$FAIL` that stores already have. A new function would have failed on old stores during an upgrade.

**Cost.** Stored definitions and views that relied on null now fail on such text. Rows that parse pay for one test for null.

**Test.** `TextInWritesTest` and `SilentDropsTest`.

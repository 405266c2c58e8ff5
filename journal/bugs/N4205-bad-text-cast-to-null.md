# N4205: a write cast `'1,200.00'` to null

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** An `UPDATE`, a `REPLACE`, an `INSERT ... SELECT` and an `expr` were all confirmed, with a total of 12.50 for 1,212.50.

**Cause.** `Coercion` was strict only for a write's own constants.

**Fix.** Every conversion of text fails where it would give null, unless the text is blank. Only `TRY_CAST`, and a written `CAST` in a query over HTTP or JDBC, give null. The query of an `INSERT` and one over Postgres carry a flag, which is part of their plans' key.
The check is a `COALESCE` with the `$FAIL` that stores already have. A new function would have failed on old stores during an upgrade.

**Cost.** Stored definitions and views that relied on null now fail on such text. Rows that parse pay for one test for null.
A tester timed sums of 4 million rows over Postgres on a crowded machine, alternating with 0.6.0. These are the medians and ranges of nine runs, in milliseconds.

| Text | Conversion | 0.6.0 | Now |
| --- | --- | --- | --- |
| All different | `BIGINT` | 983 (876 to 1,131) | 1,055 (882 to 1,629) |
| All different | `DECIMAL` | 1,704 (1,512 to 1,862) | 1,683 (1,478 to 2,093) |
| All different | Implicit | 1,298 (1,225 to 1,488) | 1,410 (1,363 to 1,625) |
| 500 values | `BIGINT` | 40 (22 to 59) | 67 (58 to 115) |
| 500 values | `DECIMAL` | 16 (15 to 17) | 27 (24 to 29) |
| 500 values | Implicit | 19 (15 to 20) | 21 (20 to 22) |

`COALESCE` has since been changed to give its first operand as it is, for a batch in which that has no null. That was not timed.

**Test.** `TextInWritesTest` and `SilentDropsTest`.

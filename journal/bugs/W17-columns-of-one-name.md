# W17: two columns of one name became one JSON key

**Found by** an independent tester, which was a model. pydruid gave one column for `SELECT b.spend, m.spend`.

**Cause.** The formats with keys wrote names as they were.

**Fix.** In those formats a repeated name gets the first number that no column has: `spend`, `spend0`. A 400 would have refused `SELECT *` of
most joins. Arrays, CSV and JDBC go by position, and keep the names.

**Test.** `ResultWriterTest.columnsOfOneNameGetDistinctKeys`.

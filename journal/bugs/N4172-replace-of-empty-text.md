# N4172: REPLACE of empty text inserts everywhere

**Found by.** An independent tester (a model).

**How it showed.** `REPLACE('ab', '', 'x')` gives `xaxbx`, and Postgres `ab`.

**Cause.** It follows Java's `replace`.

**Fix.** Over Postgres it now has that meaning, by [a mode of the binder](../postgres-meanings.md). The same statement over HTTP keeps its answer.

**Test.** `PostgresTest.emptyTextIsNeverReplaced`

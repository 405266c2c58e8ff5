# N4172: REPLACE of empty text inserts everywhere

**Found by.** An independent tester (a model).

**How it showed.** `REPLACE('ab', '', 'x')` gives `xaxbx`, and Postgres `ab`.

**Cause.** It follows Java's `replace`.

**Still open.** The same statement over HTTP must keep its answer, and the binder does not know which protocol a statement came by.

**Test.** `PostgresTest.emptyTextIsNeverReplaced`

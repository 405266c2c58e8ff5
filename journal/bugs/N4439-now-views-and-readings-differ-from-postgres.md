# N4439: `now()`, a view's midnight and a reading's type differ from Postgres's

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `now()` moved in a transaction. A view that was made in Berlin counted from its reader's midnight. A result of `AT TIME ZONE` was described as `timestamptz`, so psycopg gave a false instant.

**Cause.** Each statement takes its own time, a view's text is bound in its reader's zone, and results have one type for times.

**Fixed in part.** A transaction now keeps its time. The other two are open. A view would have to fix its constants in its maker's zone while its functions follow its reader's, and a result's columns have no type for a reading.

**Test.** `PostgresTest.nowStandsStillInATransaction`, and two marked methods of that class.

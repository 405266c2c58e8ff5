# N4171: the EPOCH of a date follows the session's zone

**Found by.** An independent tester (a model).

**How it showed.** In Berlin it is an hour before Postgres's.

**Cause.** A date is its midnight in the query's zone, as in Druid.

**Still open.** The same statement over HTTP must keep its answer, and the binder does not know which protocol a statement came by.

**Test.** `PostgresTest.theEpochOfADateIsThatOfUtc`

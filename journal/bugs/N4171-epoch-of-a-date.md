# N4171: the EPOCH of a date follows the session's zone

**Found by.** An independent tester (a model).

**How it showed.** In Berlin it is an hour before Postgres's.

**Cause.** A date is its midnight in the query's zone, as in Druid.

**Fix.** Over Postgres it now has that meaning, by [a mode of the binder](../postgres-meanings.md). The same statement over HTTP keeps its answer.

**Test.** `PostgresTest.theEpochOfADateIsThatOfUtc`

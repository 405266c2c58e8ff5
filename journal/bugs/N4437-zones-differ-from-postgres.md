# N4437: some zones are read otherwise than in Postgres

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A date or `localtimestamp` `AT TIME ZONE`, an offset from a column, `GMT+3`, `CET` in summer and a null zone each gave another time, with no error.

**Cause.** Not traced for each. Zones are read by Java's rules, except for a constant offset.

**Fix.** In [a mode of the binder](../postgres-meanings.md), a date is an instant before `AT TIME ZONE`, and `localtimestamp` has no zone. `CET` and its like have no summer time there. An offset from a column and `GMT+3` in a time are refused, since most who write them mean the opposite of what Postgres does. The null zone was N4491.

**Test.** `PostgresTest.zonesAreReadAsInPostgres` and `whatWouldDifferIsAnError`.

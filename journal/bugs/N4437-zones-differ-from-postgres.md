# N4437: some zones are read otherwise than in Postgres

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A date or `localtimestamp` `AT TIME ZONE`, an offset from a column, `GMT+3`, `CET` in summer and a null zone each gave another time, with no error.

**Cause.** Not traced for each. Zones are read by Java's rules, except for a constant offset.

**Still open.** The null zone is fixed, as N4491. No fix has been tried for the others.

**Test.** `PostgresTest.zonesAreReadAsInPostgres`. The tests' values are those that testers gave for Postgres, or follow from its manual.

# N4491: AT TIME ZONE took a null for the query's zone

**Found by.** An independent tester (a model).

**How it showed.** `DELETE FROM t WHERE __time AT TIME ZONE ? > ...` deleted rows although its zone was bound as null. In Postgres that condition matches nothing.

**Cause.** The operator read its zone as the time functions do, for which it is optional. 0.6.0 did so too.

**Fix.** A constant zone that is null gives null.

**Cost.** None.

**Test.** `ClocksTest.aZoneThatIsNullGivesNull`

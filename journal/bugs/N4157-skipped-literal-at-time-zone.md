# N4157: AT TIME ZONE moved a literal that the query's zone skips

**Found by.** An independent tester (a model).

**How it showed.** In Berlin, a `DELETE` up to `TIMESTAMP '2026-03-29 02:00:00' AT TIME ZONE 'UTC'` took an hour too many.

**Cause.** The literal first became an instant of the query's zone, which moved it on.

**Fix.** [Readings are kept apart from instants](../readings-and-instants.md).

**Cost.** Outside UTC, each such query also checks whether its literal states an offset.

**Test.** `ClocksTest.theAnswerIsTheSameInEveryZone`

# N4158: one reading had two values while the query's zone repeated an hour

**Found by.** An independent tester (a model).

**How it showed.** In New York, no row had Bogota's hour 01:00 of 2026-11-01.

**Cause.** A result of `AT TIME ZONE` was held as an instant of the query's zone, and could be either of two.

**Fix.** [Readings are kept apart from instants](../readings-and-instants.md).

**Cost.** None.

**Test.** `ClocksTest.theAnswerIsTheSameInEveryZone`

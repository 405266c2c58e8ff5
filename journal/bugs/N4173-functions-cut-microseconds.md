# N4173: a function cuts a time to milliseconds

**Found by.** An independent tester (a model).

**How it showed.** `__time < COALESCE($1, now())` with 10:00:00.000500 lacks the row of 10:00:00. `AT TIME ZONE` does the same.

**Cause.** Only a comparison with the literal itself rounds in the direction that keeps it exact.

**Still open.** The comparison would have to be moved into each choice.

**Test.** `DatesTest.aChoiceOfTimesKeepsTheirMicroseconds`

# W26: a date casts to null where midnight is skipped

**Found by** an independent tester, which was a model.

**How it showed.** In Santiago, a column's `'2027-09-05'` was null as a `DATE`, though the constant was not.

**Cause.** Joda-Time refuses a skipped time, even if the text has no time.

**Fix.** A skipped midnight gives the day's first instant. Other skipped times in a column stay null, as the recorded answers of Druid have them.

**Test.** `EdgesTest.aDayWhoseMidnightIsSkippedIsStillADate`.

**Cost.** None.

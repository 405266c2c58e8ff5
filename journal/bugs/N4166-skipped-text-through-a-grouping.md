# N4166: a row's skipped time moves before AT TIME ZONE reads it

**Found by.** The author of the fix for N4157 (a model).

**How it showed.** In Berlin, `MAX(CAST(s AS TIMESTAMP)) AT TIME ZONE 'UTC'` gives 03:00 for the text 2026-03-29 02:00.

**Cause.** A cast to `TIMESTAMP` is held as an instant, as Druid's users expect. Past a grouping or a join, the binder no longer sees the text.

**Still open.** It would take a second column for the reading.

**Test.** `ClocksTest.aSkippedReadingFromTextSurvivesAGrouping`

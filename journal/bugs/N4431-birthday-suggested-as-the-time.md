# N4431: `birth_date` is suggested as a row's time

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** It was chosen over `ordered`.

**Cause.** `columns.js` prefers the first field that is named like a time.

**Still open.** No fix has been tried.

**Test.** `ConsoleTest.aBirthdayIsNotSuggestedAsTheEventsTime`

# N4434: a second try to load a file says only that its table exists

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** After a reload or a refused file, nothing told whether the table was empty or full.

**Cause.** `create.js` remembers the table that it made only until the page is left.

**Still open.** No fix has been tried.

**Test.** `ConsoleTest.aSecondTryIsToldThatTheFirstLeftItsTableEmpty`

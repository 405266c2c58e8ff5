# N4426: an earlier result stood under a new table's query

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** It showed 5,000 rows for a table of 584.

**Cause.** `sql.js` replaced the editor's text, and left the result.

**Fix.** It clears the result whenever it replaces the text.

**Cost.** Choosing another table also clears the result of an example query.

**Test.** `ConsoleTest.anEarlierResultDoesNotStandUnderANewTablesQuery`

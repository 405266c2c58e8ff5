# N4435: a long name widens the console, and a dimension table has dates

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** A name of 74 characters widened every page on a phone. A dimension table's timeline showed 1969.

**Cause.** Not traced. The picker takes its longest name's width, and such a table's rows lie at the epoch.

**Still open.** No fix has been tried.

**Test.** `ConsoleTest.aLongNameOfATableFitsAPhone` and `aDimensionTablesTimelineShowsNoDate`

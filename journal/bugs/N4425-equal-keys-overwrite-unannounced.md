# N4425: the console does not say that equal keys overwrite each other

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** A file whose times were not recognized got a key instead. The table had 584 of its 5,000 rows.

**Cause.** The preview counts the rows that it read, and no count follows the load.

**Still open.** No fix has been tried.

**Test.** `ConsoleTest.aKeyThatTheSampleRepeatsIsPointedOut`

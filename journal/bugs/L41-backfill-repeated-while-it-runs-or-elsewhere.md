# L41: a backfill that was repeated early, or from elsewhere, discarded late rows

**Found by** an independent tester, which was a model. It repeated a lake backfill while its job ran, another from a renamed folder, and a local one with a new state folder. None asked for `--again`.

**Cause.** The router looked only at finished jobs with the same URI. The command's records were only on its own disk.

**Fix.** The router compares the number of files and bytes, whatever the folder, and refuses a repeat while the first job is unfinished. Only requests with `"again": false` are checked, which the command sends.
A local backfill also leaves two marks in its table: one for the interval and its rows' values, and one for the number of rows that it left.

**Not taken.** The figures of earlier jobs would need no marks, but cannot tell a repeat from a correction of strings.

**Left.** Marks last 7 days, and follow the commit. A command that dies between the two is known only to its own state folder.

**Test.** `BackfillRerunsTest.aLakeBackfillIsKnownWhileItRunsAndOnceItsFolderHasMoved` and `aRepeatedBackfillIsKnownWithItsFilesInAnotherOrderOrPlace`. **Cost.** Two commits and remembered producers for each local backfill. Corrected lake files of exactly the old size need `--again` if the interval's rows have changed in number.

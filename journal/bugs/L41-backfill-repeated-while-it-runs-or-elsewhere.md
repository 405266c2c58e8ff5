# L41: a backfill that was repeated early, or from elsewhere, discarded late rows

**Found by** an independent tester, which was a model. It repeated a lake backfill while its job ran, another from a renamed folder, and a local one with a new state folder. None asked for `--again`.

**Cause.** The router looked only at finished jobs with the same URI. The command's records were only on its own disk.

**Fix.** The router compares the number of files and bytes, whatever the folder, and refuses a repeat while the first job is unfinished. Only requests with `"again": false` are checked, which the command sends.
A local backfill also leaves a mark in its table, for the interval and its rows' values.
At first the mark followed the commit. A tester showed that the very run which needs a retry, one that missed its commit's answer, then left none. It now comes just before.

**Not taken.** The figures of earlier jobs would need no marks, but cannot tell a repeat from a correction of strings.

**Left.** Marks last 7 days. If the commit never follows its mark, a later run needs `--again`.

A local and a lake backfill of one folder still shared no record: see [N1425](N1425-backfill-repeated-by-the-other-route.md).

**Test.** `BackfillRerunsTest.aLakeBackfillIsKnownWhileItRunsAndOnceItsFolderHasMoved` and `aRepeatedBackfillIsKnownWithItsFilesInAnotherOrderOrPlace`. **Cost.** A commit and a remembered producer for each local backfill of an interval, which therefore waits for a writer. Corrected lake files of exactly the old size need `--again` if the interval's rows have changed in number.

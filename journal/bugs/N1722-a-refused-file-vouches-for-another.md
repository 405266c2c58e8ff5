# N1722: a file that was refused let its copy in

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** A log had grown since its load. One `load` named two equal copies of it, and the table then had 250 rows of 150 events.

**Cause.** A file skipped its checks if another of the command had the same bytes, though that one was about to be refused.
The same mistake stood a few lines on: any other file with the same first row spared it the check for rows that have no marks.

**Fix.** Every file passes every check. The shortcuts had kept a command's files from refusing each other, which their [turns](N1608-loads-that-start-together.md) now do.

**Tests.** `RotatedLogsTest.soIsOneThatComesWithAnEqualCopy` and `soIsAnUnmarkedOneThatComesWithAnotherOfTheSameFirstRow`.

# W49: a rotated log counted twice once the table's definition had changed

**Found by** two independent testers, which were models. One added a column, and the other changed an `expr` or loosened the `where`. A log of 110 rows then gave 210.

**Cause.** A file's start was known only by the rows that the table made of it, and those change with the definition.

**Fix.** A load also leaves marks of the bytes of its file's first 65 lines (`FirstLines`). A shorter copy of a loaded file ends where no mark is. It is known only by its rows. The first fix refused it by its first two lines, and a third tester showed that this refused every CSV file with the same title and header.

The marks of rows stay, since they also know the same rows in another format. They are all that 0.4.0 left, so they are now also looked for without the later columns. That takes a question for each column, and so it is done only if the table has the first row, apart from nulls.

**Tests.** `RotatedLogsTest.soIsOneThatTheTableNowReadsInAnotherWay`, `FirstLinesTest` and `FirstRowsTest.marksOfRowsOutlastAnAddedColumnThatTheFileFills`.

**Cost.** For each text file, two more remembered producers, and usually six more small requests and one query.

## Logs of under 64 rows

An independent tester of the fix found that such a file was known only by its last row or line, which a half-written line or a changed `expr` alters.

| Case | How it is known now |
| --- | --- |
| The loaded file ended in mid-line. | It leaves two more marks: that it was cut in that line, and after which bytes. A file that finds the first asks for each start of its own line. |
| The new file is a shorter copy. | `LongerFiles` keeps the digest of each line in the state folder, which leads to the longer file's mark. |
| The same, on another machine, or after a load by 0.4.0 | Its row is looked for without the columns that are derived from stored ones. Those tell no rows apart. |
| The shorter copy ends in mid-line. | The table has its first row, its last whole row, and a row at the time of the cut one. |

**Not taken.** A mark for each line is 65 remembered producers for each file. Ignoring every unended line would miss a log of one row, and refuse files that differ only in their last.
Looking for a row without any derived column would leave only the time in some tables, and refuse every second report of a day.

**Tests.** `RotatedLogsTest` and `FirstLinesTest.aFileIsKnownWhereverItWasCut`. **Cost.** One more question and 5 KiB in the state folder for each text file.

**Still open (W49).** Without the state folder, a shorter copy passes if a changed `path`, `where` or `expr` of unstored columns has altered its last row. So does a log that 0.4.0 loaded, if such a change has altered its first.
For that one no fix is possible: 0.4.0 kept neither its bytes nor the old definition.

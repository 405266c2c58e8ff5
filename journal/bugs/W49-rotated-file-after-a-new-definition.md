# W49: a rotated log counted twice once the table's definition had changed

**Found by** two independent testers, which were models. One added a column, and the other changed an `expr` or loosened the `where`. A log of 110 rows then gave 210.

**Cause.** A file's start was known only by the rows that the table made of it, and those change with the definition.

**Fix.** A load also leaves marks of the bytes of its file's first 65 lines (`FirstLines`). A shorter copy of a loaded file ends where no mark is. It is known only by its rows. The first fix refused it by its first two lines, and a third tester showed that this refused every CSV file with the same title and header.

The marks of rows stay, since they also know the same rows in another format. They are all that 0.4.0 left, so they are now also looked for without the later columns. That takes a question for each column, and so it is done only if the table has the first row, apart from nulls.

**Left.** A file that 0.4.0 loaded is not known after a changed `expr`, `path` or `where`, since the old definition is gone.

**Tests.** `RerunsTest.soIsOneThatTheTableNowReadsInAnotherWay`, `FirstLinesTest` and `FirstRowsTest.marksOfRowsOutlastAnAddedColumnThatTheFileFills`.

**Cost.** For each text file, two more remembered producers, and usually six more small requests and one query.

**Still open (W49),** as an independent tester of the fix found. A file of under 64 rows is known only by its last row or line, which a half-written line or a changed `expr` alters. `RerunsTest` has a case that is expected to fail.

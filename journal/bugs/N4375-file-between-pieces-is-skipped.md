# N4375: a file that comes between two pieces of a copy can be skipped

**Open. Found by** an independent tester (a model).

**How it shows.** A table is copied a day at a time, and a schedule meanwhile appends a file of a day that is done. After the swap, the table lacks its rows, and appends skip it.

**Cause.** The copy gets all the files from before its last job. The catalog does not know which times a file had.

**What a fix needs.** The span of each file's rows, and a refusal for a file that is only partly in the copy.

**Test.** `SwapRulesTest.aFileThatComesBetweenTwoPiecesIsNotSkipped`, marked as a known bug.

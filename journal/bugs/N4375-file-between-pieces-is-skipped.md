# N4375: a file that comes between two pieces of a copy can be skipped

**Found by** an independent tester (a model).

**How it showed.** A table is copied a day at a time, and a schedule meanwhile appends a file of a day that is done. After the swap, the table lacks its rows, and appends skip it.

**Cause.** The copy gets all the files from before its last job. The catalog does not know which times a file had.

**Fix.** The copy notes when each piece was read. A file is left for the next append if only pieces from before it have gained rows. If pieces on both sides have, the swap is refused, and names what to copy again. See [the options](../what-a-copy-lacks.md).

**Cost.** Late rows from producers can get such a swap refused too.

**Test.** `SwapRulesTest.aFileThatComesBetweenTwoPiecesIsNotSkipped` failed before.

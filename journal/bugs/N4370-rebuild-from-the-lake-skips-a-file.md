# N4370: a table that was rebuilt from the lake skipped a file for good

**Found by** an independent tester (a model).

**How it showed.** A new table read a directory, the schedule gave the old one another file, and the two were swapped. The next run skipped that file, which left 100 rows of 150. Release 0.6.0 read it.

**Cause.** The fix of N4055 gave all the old files to any table that no `REPLACE` had filled from the old one.

**Fix.** The catalog notes whether SQL has ever brought rows into a table. If not, and the old table knows each of its files, it was rebuilt from those, and gets no others.
An empty table still gets them all, since it may be filled from the old one after the swap, and a doubled file is harder to mend than a skipped one.

**Cost.** One flag for each table.

**Test.** `SwapRulesTest.aTableThatWasRebuiltFromTheSameFilesKnowsOnlyItsOwn`.

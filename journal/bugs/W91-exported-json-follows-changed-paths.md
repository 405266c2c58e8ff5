# W91: an export to NDJSON was read by paths that had changed since

**Found by** an independent tester, which was a model.

**How it showed.** After an export, `spend` got another path, and a new column got its old one. `load` put the exported spend into the new column, and exited with 0.

**Cause.** The export has its values at their columns' paths, and nothing said which those were. A changed path was noticed only if the old one looked like a misspelling of it.

**Fix.** If a table has paths, the mark of its NDJSON export ends in a digest of them. A file whose digest is not that of today's leading columns is refused. Columns that had no path then are read by name.

Writing the values under their names would always be right, but would change the files that other programs and twin tables read. Guessing from the first row's keys misses two paths that were swapped.

**Second fix.** A tester found that only a file's first row was checked, so the second of two joined exports was misread. `JoinedExports` now compares each row's digest with the first's.
An export ends each line in its mark, so events cost a look at the line's last string. After a marked first row, a line that another program has respelled is parsed twice.

**Left.** A respelled export that follows events in one file is read as events. The exports of 0.4.0 do not say what their paths were, and nothing else records it.

**Test.** `ProvenanceTest.exportedJsonComesBackOrIsRefusedWhateverBecomesOfItsPaths` tries every pair of 26 definitions. `eachOfTwoExportsInOneFileIsChecked` joins them.

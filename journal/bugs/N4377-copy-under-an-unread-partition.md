# N4377: a copy of a file counts twice under a partition folder that fills no column

**Found by** an independent tester (a model).

**How it showed.** A file under `dt=2027-01-03/` is downloaded and loaded. A lake append then reads it again, though the table has no column `dt`.

**Cause.** A file's digest includes all its partition folders.

**Fix.** A lake job looks for, and remembers, a second digest without the folders that fill no column. It matches only a file that lies under none of those.
Leaving them out altogether would have skipped `shop=2/a.csv` for having the bytes of `shop=1/a.csv`, and lost its rows.

**Cost.** Such a file takes 48 bytes in the catalog instead of 24. A file that 0.6.0 took, or that a command read from such a folder, has no second digest.

**Test.** `TakenFilesTest.aCopyIsKnownUnderAPartitionThatFillsNoColumn` failed before.

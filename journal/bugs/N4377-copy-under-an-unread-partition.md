# N4377: a copy of a file counts twice under a partition folder that fills no column

**Open. Found by** an independent tester (a model).

**How it shows.** A file under `dt=2027-01-03/` is downloaded and loaded. A lake append then reads it again, though the table has no column `dt`.

**Cause.** A file's digest includes all its partition folders.

**What a fix needs.** A second digest without them, for tables that read none. The stored digests cannot change.

**Test.** `TakenFilesTest.aCopyIsKnownUnderAPartitionThatFillsNoColumn`, marked as a known bug.

# C4: a few pushes to a wide table killed every store

**Found by** an independent tester, which was a model: batches of 2 MB to a table of 750 columns.

**Cause.** A store admitted rows to its tail at 128 bytes each. They take 9 bytes a column, null or not, and their strings besides.

**Fix.** An append's size in the tail is worked out from its rows, the table's columns and its file's length, and what does not fit is read
from its file. Rows on their way count against the room of all tables, and not only their own.

**Failed attempt.** Charging rows on their way as if they had come made the tail seem full, which holds back live rows. They only take room
from other appends.

**Test.** `EntryLoaderTest.rowsThatAreTooWideForTheTailAreReadFromTheirFile`, and `MemorySweepTest.wideRows`.

**Cost.** The size is an upper bound, so a nearly full tail turns to files a little sooner.

# N1661: a corrected file of equal size is taken for a repeat

**Found by** an independent tester, which was a model. It is open.

**How it shows.** After a lake backfill and one more row, a file with 200 in place of 100 is refused without `--again`. Nothing is changed.

**Cause.** Lake files are known only by their number and total size, since a router does not read them. The guard cannot tell the two apart, and letting a true repeat pass would discard rows.

**What was done.** The message called them "these files", which was untrue. It now says "as many files and bytes, which may be these".

**Not taken.** Files' tags differ between a copy and its original, and between the lake and a disk. A digest of the rows would do, but only the job could make it, and each job's record would have to keep it.

**Test.** `BackfillGuardsTest.aCorrectedFileOfTheSameSizeIsNoRepeat` is marked.

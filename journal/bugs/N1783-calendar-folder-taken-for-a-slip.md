# N1783: a folder `hour=10` was taken for a slip of `hours`

**Found by** an independent tester, which was a model, on real processes. It was part of N1661, and release 0.4.0 took the files.

**How it showed.** A backfill failed if its files lacked an optional column that is one letter from `hour`. The only way on was to rewrite the lake.

**Cause.** [N1601](N1601-misspelled-partition-folder.md) judged every unknown folder as a possible slip.

**Fix.** The names by which lakes are cut in time are listed as safe.

**Test.** `ProvenanceTest.aFolderOfTheCalendarIsNoSlip`. **Cost.** `hour=10` that is meant for `hours` leaves it null, as in 0.4.0.

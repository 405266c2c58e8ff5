# W60: a unique table's backfill reports rows that it left out

**Found by** an independent tester, which was a model.

**How it showed.** `backfill` said "with 10 rows" where 7 were stored. Its repeat was then refused for a change that had never happened.

**Cause.** The command counted the rows of its files. The table drops the repeats later, in the job that commits the replace.

**Fix.** The command takes the count from that job, reports the repeats, and remembers the count for its next run. Counting the table would have included rows that were appended meanwhile.
Backfills from the lake already used the job's figures.

**Test.** `BackfillGuardsTest.aUniqueTablesBackfillCountsTheRowsThatItStored`.

**Cost.** Two more requests. If the job's record is gone or erased by then, the command falls back on the files' count.

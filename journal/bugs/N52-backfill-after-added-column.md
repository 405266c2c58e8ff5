# N52: `backfill --lock` failed once a column was added

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** It said that the column was not found, and an interrupted one could not resume.

**Cause.** It counted the new column's values under the lock's definition, and its parts depended on the table's width.

**Fix.** A column that the lock does not know has no value to lose. The `.sent` file notes the width, and later runs cut their parts by it, as `load` does.

**Test.** `LockedExportTest.aBackfillIsFinishedAndRecognizedAfterTheTableHasGainedColumns`.

**Cost.** One more query. A backfill that 0.2.0 began has no width, and after an added column needs a new lock.

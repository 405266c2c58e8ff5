# N52: `backfill --lock` fails once a column was added (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** It says that the column was not found, and an interrupted one cannot resume.

**Cause.** `Backfill.requireColumns` counts the new column under the lock's definition, and only `load` keeps its batches' width.

No fix has been tried, and there is no test yet.

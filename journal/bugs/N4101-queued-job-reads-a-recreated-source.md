# N4101: a queued job read a table that had taken its source's name

**Found by** an independent tester (a model).

**How it showed.** A `REPLACE INTO totals ... FROM src` waited while a script dropped `src` and created it again. The job succeeded, and emptied `totals`.

**Cause.** Ids were checked only at the submission. The worker's check passed a table that it could not find.

**Fix.** The request names each table's id, and the worker fails the job if the name has another. Requests of version 6 are checked by the ids that they hold.

**Cost.** A job also fails if its source's drop was undone meanwhile, since that gives the table a new id.

**Tests.** `JobNamesTest` and `RandomDdlTest`.

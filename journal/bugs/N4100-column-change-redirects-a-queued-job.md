# N4100: an added or dropped column changed what a queued job did

**Found by** an independent tester (a model).

**How it showed.** `DELETE FROM orders WHERE NOT EXISTS (SELECT 1 FROM accounts a WHERE a.id = account)` waited, and `accounts` gained a column `account`. The job succeeded, and emptied `orders`. A dropped column had a subquery read the outer table's instead, and either change moved the columns of a `LOOKUP` or of `s(t, a, b)`.

**Cause.** The worker bound the text again. Renames were undone for it, but later columns were visible. Drops were checked against a list of columns, which was empty for any plan that ended in a filter over a scan, as every `DELETE` does.

**Fix.** The request holds its tables' definitions. If one has changed, the worker binds the text to both, and fails the job unless the [signature](../meaning-of-stored-sql.md) is the same.

**Cost.** A request grows by its tables' definitions, and a job whose tables changed is bound twice. An export of `*` now fails if a column is dropped while it waits, where it used to leave the column out. The check starts once the upgrade is finalized.

**Tests.** `JobNamesTest` and `RandomDdlTest`.

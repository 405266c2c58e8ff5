# N4050: a lake append beside a backfill took a file twice

**Found by** an independent tester (a model).

**How it showed.** A schedule appended a directory while a backfill read one day of it. Both succeeded, and 100,000 rows became 200,000.

**Cause.** Only an append's commit looked at the files that others had taken. The append committed after the backfill's cut, so the backfill carried its rows.

**Fix.** A backfill's commit is refused if it would carry rows of an append or a load that took one of its files. See [one memory of files](../one-memory-of-files.md).

**Cost.** The backfill fails, and must be sent again.

**Test.** `UploadRulesTest.aBackfillDoesNotKeepTheRowsOfItsOwnFile` and `norDoesALocalOneBesideALoad`.

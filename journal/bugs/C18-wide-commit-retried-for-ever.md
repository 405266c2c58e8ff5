# C18: a wide stream's commit is retried for ever

**Found by** an independent tester, which was a model.

**How it showed.** With 999 columns and a record in each hour, a commit passed 12 MiB. It was sent again for ever while the stream said
`running`.

**Cause.** The bound on buckets ignored their totals' size, and a task took every failure to send for an outage.

**Fix.** The bound follows from the table's width and the task's memory, and a replay of rejected records has one too. A command that fails
for any cause but an outage, a refusal at a limit, and a task's breakdown all show as the stream's error.

**Test.** `StreamTaskTest`, `RejectedRecordsTest`.

**Cost.** A wide table whose records are scattered over many hours takes fewer of them in each commit.

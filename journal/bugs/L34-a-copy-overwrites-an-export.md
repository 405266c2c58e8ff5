# L34: a drill's copy overwrote the original's finished export

**Found by** an independent tester, which was a model. It copied a cluster while an export was queued. The original wrote 1,500 rows. The copy then ran the same job, deleted those files and wrote its own 1,000.

**Cause.** Both clusters have the job, with the same random id in its files' names. The copy's commit numbers are higher, so it took the original's files for an earlier attempt's. A restore in place did the same to what the lost history had finished.

**Fix.** A worker fails an export whose job is from an earlier incarnation than its lock, before it opens the folder. Both numbers show their incarnation, so no state is needed.

| Option | Verdict |
| --- | --- |
| Never delete beside a manifest. | The copy would still discard the drafts of an export that is running, or finish first and fail the original's. |
| Fail such jobs in the catalog, as it is restored. | It changes what a stored backup turns into, and does nothing for copies that exist already. |

**Other effects outside the cluster.** Backfills only read. Streams join no Kafka group, commit no offset there and create no topic.

**Test.** `LakeJobsTest.aRestoredClusterLeavesTheFolderOfAnEarlierExportAlone`. **Cost.** An export that was unfinished at a restore must be submitted again, and its folder may need emptying.

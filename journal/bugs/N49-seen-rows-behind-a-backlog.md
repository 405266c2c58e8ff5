# N49: seen rows survive a correction behind a backlog (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** A query shows 120 live rows in 24 partitions, and the writer is killed. A `DELETE` of them waits while 100,000 records a partition pile up. When the writer is back, the job `succeeded` with 100 rows left, and unmarked answers lacked them meanwhile.

**Cause.** `StreamTask.checkCaughtUp` takes a successor for caught up after 64 MiB of any partitions. K7's wait, and the partial mark, rest on that.

No fix has been tried, and there is no test yet.

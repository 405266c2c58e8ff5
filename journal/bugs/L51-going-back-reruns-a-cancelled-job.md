# L51: going back to a backup runs a cancelled job

**Found by** an independent tester, which was a model.

**How it showed.** A backup held an unfinished load and an unfinished `DELETE`. The load then succeeded, and the `DELETE` was cancelled. After `restore --force`, the `DELETE` emptied its table.
The report showed the load's table as empty, so the operator loaded it again, and its rows counted twice.

**Cause.** A restore queued every unfinished job again, and its report named none.

**Fix.** The restore looks up each such job in the history that it gives up. One that failed there, or that is forgotten, starts out cancelled. The report says of every job whether it runs again.
Cancelling all of them was rejected, since an accepted job is promised to outlast a restore.

**A job that had succeeded** still ran again, even if it was why the operator went back. Going back now cancels it too if it has hidden any row. One that only added rows can destroy nothing, so it runs again.
A job whose end the stored log has lost counts as unfinished.

**Test.** `GoingBackTest`. **Cost.** None.

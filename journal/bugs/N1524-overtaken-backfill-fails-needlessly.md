# N1524: a queued backfill failed although its later rows could be kept

**Found by** an independent tester, which was a model.

**Cause.** The fix of [L39](L39-queued-backfill-discards-later-rows.md) cut only at the job's own id. A replace that passed it gave the old rows a later commit, so a row that came after that one failed the job.
A dry run's lock failed it too, although that mixes no rows.

**Fix.** The job cuts at the lock of the last replace that passed it, and dry runs do not count. We had feared that two jobs could want the same cut, under which a pinned timeline is filed. The second then fails, as both did before.
A compaction that really reads the later rows still fails the job, as the manual says.

**Tests.** `BackfillRulesTest.aRowThatComesAfterTheOtherReplaceIsCarried`, `soItIsIfThatReplacesOutputWasMerged` and `aDryRunAheadOfItDoesItNoHarm`.

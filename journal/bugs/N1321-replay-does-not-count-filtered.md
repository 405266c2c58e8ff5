# N1321: a replay did not count the records that `where` dropped

**Found by** an independent tester, which was a model. It saw this once.

**How it showed.** Such a record left the rejected ones, became no row, and was counted nowhere.

**Cause.** `RewriteRejects` had no such number.

**Fix.** It carries one, which is added to the stream's `filtered` once the upgrade is finalized.

**Test.** `RejectedRecordsTest.aReplayCountsWhatTheFilterDrops`.

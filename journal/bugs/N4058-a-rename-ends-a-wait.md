# N4058: a rename ended a wait for a stream

**Found by** an independent tester (a model).

**How it showed.** A snapshot that waited for a stream was taken as soon as the table was renamed. It had 10 of 1,000 rows, and was listed as complete.

**Cause.** The wait looked its table up by name, and took a missing one for caught up. The waits for a flush and for a new definition did the same.

**Fix.** They hold the table's id, follow it under any name, and fail if it is dropped. Writers are still asked by name, so an answer counts only if the table has kept that name.

**Cost.** Each look at a stream asks the leader once more.

**Test.** `UnreadRecordsTest.aWaitFollowsItsTableThroughARename`.

# N4290: a job that runs again after going back or a promotion replaces the events that came after it

Found by an independent tester (a model).

**How it showed.** A `REPLACE` of an empty hour, from another table, was queued in a backup. It succeeded, and 100 events of that hour came afterwards. After going back, the report said that the job "runs again by itself". It succeeded again, and the hour had none of the 100. A promotion did the same.

**Cause.** A queued job has no cut, so it takes one in the new history. One that reads another table first waits until the stream has read all that Kafka holds, which now includes the later events. `RestorePlan.hasCorrectedRows` lets a replace run again if it hid no rows the first time, and a promotion cancels no job. By the code, a queued final erasure likewise takes that person's later events at a promotion.

**Fix.** `UnfinishedJobs` cancels a correction that has no cut in the restored state, if it took one in the lost history. A promotion cannot know that, and cancels them all, unless it has sealed the original and has its every commit.
A final erasure still runs again at a promotion, and takes that person's later events too. Cancelling it would leave the person's rows, and its statement is not kept.

**Cost.** More jobs must be submitted again. `GoingBackTest` had asserted that such a job runs again, and now does so only for one that has its cut.

**Test.** `LostWindowTest.aPromotionCancelsAJobWithoutACutUnlessItHasEveryCommit`, and `LostWindowTest.aJobThatRunsAgainKeepsTheRowsThatCameAfterIt`.

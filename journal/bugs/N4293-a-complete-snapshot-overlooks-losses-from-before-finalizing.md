# N4293: `completeThrough` overlooks records that were lost before the upgrade was finalized

**Open.** Found by an independent tester (a model).

**How it showed.** Under the rules of 0.5.0, 100 of a day's 300 records expired unread, and the stream was reset past them. After finalizing, a snapshot with `completeThrough` was taken with no accepted gap, and had 200 events.

**Cause.** `CompletenessRules.noteLoss` and `ResetRules.beforeMove` record nothing before version 6, and `gapsOf` takes no record for no loss. By the code, it also misses a start at `latest`, rejected records that expired, and a topic that was left.

**Test.** `BeforeFinalizingTest.recordsThatAResetPassedAreAGap`.

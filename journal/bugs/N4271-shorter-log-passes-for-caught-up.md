# N4271: a log that ends before the stream's offset passes for caught up

**Found by** an independent tester (a model).

**How it showed.** A follower was elected uncleanly with 100 records, where the stream had committed 200, and got 50 more. A backfill that held those 50 succeeded before the task had heard of the election.
After the reset they counted twice, in 5 of 12 tables. Unlike in W64, the new leader was within reach, and was asked.

**Cause,** read from the code. `TopicProbes.ends` leaves out the leader's epoch, and `UnreadRecords` takes an end below the committed offset for no lag. Snapshots, erasures and loads use the same wait.

**Open.** `PartedLogsTest.aStreamHasNotCaughtUpWithALogThatEndsBeforeItsOffset` is expected to fail.

# N4271: a log that ends before the stream's offset passes for caught up

**Found by** an independent tester (a model).

**How it showed.** A follower was elected uncleanly with 100 records, where the stream had committed 200, and got 50 more. A backfill that held those 50 succeeded before the task had heard of the election.
After the reset they counted twice, in 5 of 12 tables. Unlike in W64, the new leader was within reach, and was asked.

**Cause,** read from the code. `TopicProbes.ends` leaves out the leader's epoch, and `UnreadRecords` takes an end below the committed offset for no lag. Snapshots, erasures and loads use the same wait.

**Fix.** The ends come with each leader's epoch, and the offset at which that began. A committed position that has an earlier epoch and lies past that offset is not in the leader's log, so the stream counts as behind.
Comparing only the two offsets would miss a new log that has grown as long as the old.

**Cost.** One more request to each leader that has ever been elected anew, whenever the ends are asked for.

**Test.** `PartedLogsTest.aStreamHasNotCaughtUpWithALogThatEndsBeforeItsOffset` failed before.

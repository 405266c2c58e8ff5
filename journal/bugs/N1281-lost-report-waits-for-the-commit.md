# N1281: after a lost report, rows stayed hidden until their commit

**Found by** a model that tried `writer.commitMillis` above 5 s. Answers lacked rows that a writer had read long before, and were not marked.

**Cause.** Queries count a stream's live rows up to the cut in the log. A task reported each cut once, in the belief that its next report or commit would cover a
lost one. If the topic then fell quiet, only the commit did, however late that was set to come. A report is lost when the call fails, and also when the leader answers it
and fails before logging it.

**Fix.** A task repeats its latest report until a commit covers it: 200 ms after a failure, and 1.5 s after an answer. With the default of a commit each second, no answered
report is repeated unless commits are slow.

**Test.** `FollowersTest.rowsShowSoonAfterLostReportsHoweverRareCommitsAre`. Both of its cases failed before.

**What did not show it.** An independent tester ran a stream with `commitMillis=15000` and no fault, and saw nothing. It takes a lost report.
The first report of this bug was brief, so we cannot be sure that it had no other cause.

**A trap.** The first version of [K14's fix](K14-rows-past-a-standing-cut.md) stopped a task's reading until its next commit. With rare commits, that made this bug much easier to meet.
The task now reads on as soon as a repeated report is answered.

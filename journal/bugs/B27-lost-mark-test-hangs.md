# B27: a test of lost marks hung now and then

**Found by** a model that ran CI twice on 0.4.0. `LostMarkTest.severalMakeItACopyUntilAnEmptyObjectOverrulesThat` timed out once: for 120 s no
replica led, and not all had refused the storage. The seed that was reported with it plays no part, since the test uses none.

**Reproduced** by repeating the test in several JVMs, some on a file system that was frozen for up to 1 s at a time, and some paused with `SIGSTOP`.
One repetition hung, and printed its marks. There were 16. Replica `a` had revealed commit 9, and the last five marks held commits 10 to 13, of terms 2 and 3.

**Cause.** The test's premise was false, and the replicas were right. It waited until every replica had heard of the last mark, and then stopped them one
after another. While `a` was stopping, `b` and `c` went on electing and committing. The test deleted the five newest marks, of which `a` had heard of none.
So `b` and `c` refused the storage, and `a` rightly found nothing missing. It could not lead alone, so nothing could have been lost.

**Fix.** The test now deletes five marks of commits that every replica has heard of, and all later marks. In a run without a stall, those are the same five
as before. Its assertions and its time limit are unchanged.

**Wrong guesses.** That a log which failed to open was set aside, so that its replica forgot what it knew. And that the one verdict in `ReplicatedLog.open`
was lost to an exception. The replica that did not refuse had its whole log and reported no problem, which rules out both for the run that was seen.
The original failure left no such record, so only its symptoms are known to be the same.

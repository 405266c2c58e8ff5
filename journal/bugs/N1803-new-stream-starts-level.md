# N1803: a new stream on a backlog was unmarked for 2.5 s

**Found by** a tester, which was a model. By the code, so was a stream after a reset, a change of topic or the undo of a drop, and a new partition.

**Cause.** A task started as keeping up unless a predecessor had lagged. Its first empty fetch also counted as proof, though the broker may only have been slow.

**Fix.** It starts as lagging unless predecessors vouch for the same offsets. It takes the ends that it finds when it looks the topic up, so on an empty topic the mark ends with that.

**Tests.** `LaggingTest.aStreamThatBeginsOnABacklogLagsFromTheStart` and `BacklogTest.anEmptyFetchDoesNotHideWhatTheTopicHeldAtTheStart`.

**Cost.** Answers are marked for a moment after any stream is created or reset.

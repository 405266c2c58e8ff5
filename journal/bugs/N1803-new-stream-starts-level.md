# N1803: a new stream on a backlog was unmarked for 2.5 s

**Found by** a tester, which was a model. By the code, so was a stream after a change of topic or the undo of a drop, and a new partition.

**Cause.** A task started as keeping up unless a predecessor had lagged. Its first empty fetch also counted as proof, though the broker may only have been slow.

**Fix.** It starts as lagging unless predecessors vouch for the same topic. It takes the ends that it finds when it looks the topic up. If nothing is unread, the catalog ends the mark with that look-up.

**What failed.** We also marked after every reset. The simulation resets streams in calm weather, and its seeds then had marks with no old event missing. So a reset to earlier offsets still has its 2.5 s, as part of N1560.

At first a task on an empty topic ended the mark with a report of its own. That commit shifted the seeds, and seed 609 then broke `LIVE_ROWS_SHOW_WITHIN_A_SECOND`, for a cause that has nothing to do with the mark and is still there:
the simulated user waits up to a second between `HandOver`, which pauses the task, and `PutTable`. A real router does not wait.

**Tests.** `LaggingTest.aNewStreamOnABacklogLagsFromTheStart` and `BacklogTest.anEmptyFetchDoesNotHideWhatTheTopicHeldAtTheStart`.

**Cost.** Answers are marked for a moment while a new stream looks its topic up.

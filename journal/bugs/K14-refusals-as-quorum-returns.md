# K14: 429 for the largest key, in an outage of metadata

**Found by** the standard audit: 127 refusals in `quorum-loss`, on an idle host.

**Cause.** A key or shape was refused once 2 s of its answers were waiting, at its pace of the last second. That pace counted idle time, and was forgotten
after 250 ms. So a key that is quick as a rule was taken for a flood when it fell behind for two seconds. f7ab70e had cured that by remembering 512 answers,
and 6bb84d5 dropped the memory. The audit's record was not kept, so that this rule made those 127 is inferred from the history and from the model.

**Fix.** `UsualPace` remembers how fast a flow's last 256 to 512 calls were answered while it had any waiting.

**Test.** `CallWindowTest.aQuickKeyThatFallsBehindForThreeSecondsIsNotRefused`. `quorum-loss` at a quarter of the load, on 10 cores, then refused nothing. It was not run at
the full load, nor at a quarter without the fix.

**The loosened checks.** 6bb84d5 and 1cf7235 widened three bounds of `CallWindowTest` and deleted `callsThatTimeOutShortenTheQueueAtAnyRate`. All four are back. Each failed before this change.

**Cost.** A flow that is slow by nature may have 16 calls waiting beyond its first burst of 48, where it had 48 plus 2 s of answers. A quick flow that turns heavy
queues more before it is refused, and is then [refused late](K18-timeouts-in-a-flood.md).

**Again, with every store wiped.** The audit later got 380 refusals in the same episode. They came after quorum had returned, when [the streams' backlog](../gradual-backlogs.md) reached the stores all at once.
`FollowersTest.underManyQueriesABacklogGathersSpeedGradually` and `CoreSharesTest.itYieldsToManyScansEvenWithinItsShare` test the two changes.
They were not enough, since [most of the backlog had left Kafka already](K14-rows-past-a-standing-cut.md).

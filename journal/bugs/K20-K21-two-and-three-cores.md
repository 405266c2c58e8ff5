# K20, K21: too much for two or three cores

**Found by** `RollingRestartTest` on 2 cores, and chaos seed 102 on 3.

**The line in a store's log.** That log is gone. The test forbids two lines, and the code had a way to each:

- A store that lost its session while it drained opened no other, and waited 30 s for a timeline that showed it draining. It now stops at once (`SlotClaimTest`).
- Work that was under way as a node closed its pools was logged as a failure. It no longer is. This has no test.

**Not fixed.** Both were run once more, on cores that other work shared for some of the time.

| Run | Result |
| --- | --- |
| `RollingRestartTest`, 2 cores | Failed after 621 s, with at least 1,000 queries unanswered in 10 s, half of those in the cold start. Neither line was in a log. |
| Seed 102, 3 cores, stopped after 17 episodes | The blackout healed after 65 s. |

In the second the cluster had all three cores, and 35 to 60 threads waited for them. It needed 40 s from the kill to a leader. Then live writers and stores lost their sessions for want of CPU, and each loss
restarted tasks and moved shards. `up` gives longer leases only on two cores or to a crowd, so giving them on three is the next thing to try. Seeds 203, 207 and 209 were not run.
Their 429s after a recovery may have been [K14](K14-refusals-as-quorum-returns.md).

## Again, after the fixes of N1580 to N1583

`up` now gives the longer leases on up to four cores.

| Run | Result |
| --- | --- |
| `RollingRestartTest`, 2 cores, which another cluster shared | Passed, in 222 s. |
| Seed 102, 3 cores, stopped after 7 minutes | The blackout healed after 66 s. |

The leases did their job, but did not shorten the recovery. No node logged a lost session after the blackout, and there was a leader about 10 s after the last node had started. The three cores then stayed full: 13 cold JVMs took in
the backlog and ran about 25 compactions, while queries waited for about 7 s. Nothing was seen to stand still. **K21 is still open,** and needs less work or more cores.

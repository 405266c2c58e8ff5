# C36: replicas whose votes were slow never elected a leader

**Found by** reading the logs of a [failed run of CI](../quick-ci.md#clusters-of-full-size-run-last). On starved cores, two new clusters took 18 and 20 s, and five and eight terms, to get a leader.
A later election took three terms and 4 s, which broke promise 4.

**Cause.** A voter syncs its vote before it answers. Ratis waits for that for one election timeout, 250 to 375 ms, and then gives the term up. It never waits longer the next time.
So votes that take 400 ms, on a busy disk or busy cores, mean no leader for as long as that lasts, although a leader would have worked.

**Fix.** A replica notes how long each vote took that it gave or got, also one that came too late. If that was over the least timeout, its longest timeout grows by four times as much, up to 20 s.
A rival that has claimed a term gets as much more time, and a voter claims no term while its vote may be on its way, which is 2 s. All is as usual again once there is a leader.

| Option | Verdict |
| --- | --- |
| A longer timeout | Every failover pays for it, and some disk is always slower. |
| Double it after each lost term | A split vote, or a claim that a rival holds, would slow the next round for nothing. |
| Ask for the real vote during the pre-votes, as with the witness's claim | The voter's later term then ends the candidate's pre-votes. |
| Raise the least timeout too | Ratis reads the two one after the other, and fails if they cross. Heartbeats also follow the least. |
| Raise only the candidate's longest, by what was measured | Tried. The test took 12 to 24 s, since voters claimed the next term before their votes had arrived. |
| A voter holds back only if it has seen a slow vote | Tried, at 11 to 22 s. One whose reply is slow does not know it. |
| That, and voters and rivals hold back | **Chosen.** Ratis has no call for the timeout, so this sets a private field. |

**Test.** `SlowVotesTest` delays each real vote by 600 ms. Before the fix, three replicas had no leader after 60 s.
On real processes with each `fsync` delayed by 450 ms, release 0.4.0 had no leader 60 s after one was killed. The fix had one after 8.2 s, in one run on busy cores.
A tester then tried 2.2 s, which was past the limit of the vote's own call. With that limit raised, it took 25 s.

**Wrong guess.** We took the timeout for one setting. A replica's first election has another, which hid behind the voters' own candidacies until they held back.

**Cost.** If a candidate dies between a vote and its first heartbeat, its voters wait up to 2 s. A replica that lost a slow election may sleep that much longer before it next looks for its leader.

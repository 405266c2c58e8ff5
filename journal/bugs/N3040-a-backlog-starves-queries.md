# N3040: a backlog took the cores that queries and heartbeats needed

**How it showed.** The standard audit at `d312d5f7` broke `SERVED_WITHOUT_QUORUM` with 4,538 refusals. None came while quorum was away. All came 3 to 13 s after it had returned, while 48 writers read 40 s of backlog
on the machine of three stores that had just restarted empty. Eight writers also lost their leases in those seconds.

**Cause.** [Backlogs as files](../backlogs-as-files.md) ended the ramp, which had held streams back while queries queued. A backlog is now read at full speed, and its threads had the same weight as scans and heartbeats.
We inferred this from the logs and the code, and took no profile. The bench's `catch-up` did not show it, since it ran with 8 writers.

| Option | Verdict |
| --- | --- |
| Bring the ramp back | It was why backlogs cleared slowly, and it slows writers that share no core with a store. |
| Start crowded writers at a lower priority | Their heartbeats and live rows would wait too. |
| Parse and encode a backlog on threads that give way | Built. It holds nothing back while a core is idle. Fetching and inflating keep the usual weight. |

**Figures.** Each is one whole run of `audit/run --seed 1`, on 32 cores that ran nothing else.

| The episode `quorum-loss` | `d312d5f7` | `ca76128b` |
| --- | --- | --- |
| Queries that failed after quorum returned | 4,546 | 0 |
| The episode's p99, ms | 3,942 | 195 |
| Seconds from the repair until the cluster was healthy | 18.1 | 12.5 |
| The audit | Failed | Passed |

**That was not enough.** `audit/run --seed 2` later refused 3,894 queries in the same seconds. [A later entry](../backlogs-give-way.md) has another cause, and two further changes.

**Some of that may be the host's.** Episodes without a backlog also had about half the p99 in the second run. In the storm, fewer queries failed, 253 against 2,616, but its p99 rose from 6.5 to 10 s.
`BacklogFilesTest.onlyABacklogsWorkGivesWay` checks which work goes to those threads.

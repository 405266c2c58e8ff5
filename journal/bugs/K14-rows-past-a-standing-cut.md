# K14: an outage's rows reached queries in one epoch

**Found by** the standard audit's `quorum-loss`, which had 380, 5,690 and 4,189 refusals in three runs. It changed no answer.

**How it showed.** For five seconds after quorum returned, most queries got 429.

**Wrong guesses.** We blamed cold stores, a skipped warm-up, the block cache and the audit's unique table. We also built [gradual backlogs](../gradual-backlogs.md), in the belief that the backlog waited in Kafka.

**Cause.** Most of it did not. We read every node's metrics once a second, and the stores' tails grew from 12 to 250 MB each *during* the outage.
A task needs metadata only for a new origin, so it read on until it lacked one or its memory was full. Stores took those chunks, but a store sorts nothing that is past the cut, and so did not count itself strained.
The first cut after the outage showed up to 40 s of rows at once. Queries read them unsorted, and took the cores that sorting needed. No pacing could help by then.

**Fix.** A task stops reading once the leader has answered no report or commit for 2 s. The backlog then stays in Kafka, and is read gradually.
When object storage is out, the leader runs but logs nothing. So it now holds its answers while a cut has waited for over 2 s.

| `--seed 1 --scale 0.5 --episodes quorum-loss`, 16 cores, one run each | Failed after quorum returned | The episode's p99 | Healthy after |
| --- | --- | --- | --- |
| Before, with a profiler on the stores | 2,117 | 3,534 ms | 18.8 s |
| After | 0 | 25 ms | 17.2 s |

| Other option | Verdict |
| --- | --- |
| Sort chunks that are past the cut | Reasoned against. No block may mix both sides of a cut, and millions of unmerged rows would still show at once. |
| Stores tell writers to pause | Reasoned against. A store that has just restarted does not know how long the cut has stood. |
| Stop while a commit is overdue | Reasoned against. With slow storage, commits are late while cuts still rise, and rows must show. |

**Test.** `FollowersTest.withoutQuorumTheBacklogStaysInTheSource` and `CutKeeperTest.reportsGetNoAnswerWhileTheLogIsStuck`.

**Cost.** The rows of an outage now show over the following seconds, and not most of them at once.

**At the full load.** Release 0.4.0 still had 4,345 refusals in this episode. At 2b6947e8, `audit/run --seed 1` passed every check on 32 cores. The episode's only failures were on the router that it restarts.

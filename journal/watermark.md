# One watermark that ages by itself

**The problem.** Up to 0.5.0 a task reported that it lagged, by a logged command. So silence meant fresh, and each way to lag needed its own mark: one for seals, one for the seconds after an outage,
one for upgrades, and an inheritance between tasks. Six ways were still unmarked: no object storage (N1702), an open transaction (N1720), endless elections (N1913, N1914), a broker's quota,
a long `fetch.max.wait.ms`, and a router or a reset at the wrong moment (N1560).

**The design** is in [the protocol](../docs/protocol.md#watermarks). Writers give facts about Kafka, and routers compare them with the offsets of each answer's own commit. A model written beforehand had ruled out three simpler ones:

| Design | Why not |
| --- | --- |
| An age in each heartbeat | A paused receiver reads it late, and takes it for young. So the router asks, and counts from its question. |
| A claim on a task's cut | It ends with the task, so every hand-over is marked. |
| Any sighting counts at any commit | After a truncation, the new log's short end vouches for an old commit. |

## Choices made while building it

| Question | Choice | Why |
| --- | --- | --- |
| Where do committed offsets go? | In a list of their own, which outlines leave out | They were in `Task` at first. `CatalogTest` showed that a commit then changes the tasks, which every writer follows, so each commit would have woken them all. |
| Which commands publish them? | None. One step follows each log entry. | Six kinds of command move them, and a forgotten one would give a false age. |
| When is a watermark worked out? | By the first query after a commit or a sighting | Later queries pay a look-up and a few comparisons, and idle tables nothing. The cost was not measured. |
| What of a new stream or router? | Queries wait for up to 5 s for a first age | To mark them is false on a healthy stream. To count a new stream's events from its creation leaves hours of backlog unmarked for 5 s, which was N1803. A new stream on a real backlog now holds live queries for 5 s, once. |
| Which old sightings stay? | The oldest in each band of ages, 25% wide | If the newest stays, each is dropped for its successor, and a long backlog never reaches one. A day leaves fewer than 60. |
| How is a join bounded in age? | A scan that is too old ends the try, and the query starts again on a later snapshot | Its tables are known only as it runs. The goal is fixed at the query's arrival, so the tries end. |
| Records without rows, under a long `writer.commitMillis` | The task commits after a second, unless a chunk follows | Only a chunk moves a cut, so one transaction marker got a healthy stream marked. |

## Partial answers do not fail by default

A review asked that they should. They stay as they are, and `refuseMarked` refuses all three marks for a query, a connection or a token.

- A partial answer has every acknowledged row, so it breaks no promise.
- Every lost writer gives some seconds of them. Programs that follow the manual would get 503s in each such event, and promise 5 says that queries go on without quorum, when no writer can be replaced.
- The harm is in clients that cannot see the mark. JDBC already waits partial answers out, and an operator can now mend any other such client in its token.

`maxAgeMillis` could have been the only setting. But it waits, asks Kafka's replicas, and is off until finalizing, where a dashboard needs a plain and quick refusal.

## What it gives

Two routers and two writers ran on four shared cores, with three partitions a topic. The table has the median and the greatest age in ms, with about 150 to 420 answers in each cell.

| Table | First 10 s | Each writer restarts | A router restarts three times |
| --- | --- | --- | --- |
| Busy | 615, 1,166 | 604, 1,598 | 586, 1,103 |
| Quiet | 580, 1,534 | 711, 2,236 | 767, 1,709 |
| Busy and unique | 1,206, 2,085 | 1,105, 2,312 | 989, 1,789 |
| All records filtered | 770, 1,649 | 1,081, 3,174 | 945, 1,989 |
| Transactions of 1 s | 1,064, 2,047 | 1,094, 2,288 | 1,012, 1,889 |

None of those was marked, and the longest wait for a first age was 1.7 s. `maxAgeMillis: 0` took 0.6 to 1.4 s.
One answer of 1,713 was marked while streams' settings changed. The likely cause was a repeat that read a later commit than the one that was checked. A script showed that this could happen, and such a query now waits too.

## The checks

The old check only counted storms with unmarked late answers, and allowed 15 in 2,000. On calm unique tables it excused a mark by an event of 2.5 s ago, while the protocol marked rows that had waited 2 s for a seal.
That is why [three of 530 seeds failed it](review-of-changed-tests.md#the-excuse-for-unsealed-rows). The fourth case there was not traced, and its rule is gone.

Now every answer in every weather is held to its own age, with no allowance. A mark in fair weather is excused only where seals lose files or use remote storage, and only by a record that is 3.5 s old and unsealed.
Twelve broken rules are noticed. One that ignores the number of partitions was not, since no simulated task can sight a topic that has outgrown its commit. `TopicSightingsTest` has that case, and the truncation.

# The cut in the log

## Problem

Each store followed the writers at its own pace, and answered with the chunks that it had. Five mechanisms made up for that: a round of requests to agree on a cut, a cache of such cuts,
a [floor](bugs/K11-live-rows-go-backwards.md) for each table and slot, `Behind` replies, and later images that vouched for earlier ones. A request and its reply could each carry a position for every task,
about 6 bytes each, or 12 kB at 2,000 tasks. In the standard run about 24% of queries started again. A query could wait a second for a silent writer, and two routers could differ at one commit.

## Decision

Writers report their chunks, and the leader logs them. [A commit then names its live rows](../docs/protocol.md#live-rows), so any copy of a shard gives the same answer, and a request carries nothing about tasks.
All five mechanisms are deleted: the change added 1,215 lines to the product and removed 1,975.

The price is that a new row waits for a commit. Without quorum or object storage, no new live row shows. Promise 4 covers acknowledged rows, which need both anyway, and promise 5 asks for the last known timeline, which now includes its live rows.
Each `AdvanceCuts` is also a put of the witness, up to 6.7 a second.

## Choices

The first three were settled by a small seeded model, and the others by reasoning. None of the rejected ones was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When may a chunk be reported? | Once stores have it. One stalled shard then stops every cut, or two tasks drop opposite copies. | At once. A store that cannot get it publishes a short image. |
| How does a new store get live rows? | By joining at the head and waiting for merges, which never ends without quorum | From the writer, and committed ones from their objects |
| What marks an answer after a writer's death? | Silence alone, which lets a successor's unmarked total fall | The offsets that were shown. A writer that owed nothing leaves no mark. |
| Where is the cut kept? | In the task. Every writer's outline would change seven times a second. | In a list of its own, which outlines leave out |
| What shows silence? | Empty reports from idle tasks | Heartbeats, which exist already. The mark comes after 1.5 s, where it took 1 to 2 s. |
| When do chunks join the tail's blocks? | On arrival. A block with one hidden chunk cannot answer from its rollups. | With their cut. Scans then need no cut at all. |
| Does a task still slow down for stores? | Never. A backlog would then be read faster than stores take it in. | Its reading does, as [before](back-pressure.md). Its reports and commits do not. |

A store also takes each table through its epochs separately. If only some tables are a second late, it publishes without them. Routers leave those behind after 3 s, as they do late shards,
so other tables' queries can still wait for about a second before that.

## Measured

```bash
bin/varve bench --seed SEED --meta 1 --writers 4 --partitions 8 --stores 3 --events 20000 --queries 200 \
  --history-hours 48 --history-rows 5000 --warmup 30 --duration 20 --replace-every 10 \
  --set writer.chunkMillis=150 --set writer.commitMillis=1000 --set meta.entryMillis=5
```

The runs had four cores of a machine whose load was near 90, so **only the counts are firm**. The last two builds took turns, with seeds 41 to 43. The first ran once, beside another cluster, so its times are left out. With 8 tasks and not 48, it does not show the 24%.
No answer was wrong or marked. In the first pair's untimed warm-up, 222 and 123 queries got no answer in 10 s.

| | `159a92d7`: no cuts | `ad8249a4`: cuts logged, not read | `6c898ca8`: cuts read |
| --- | --- | --- | --- |
| Restarts a second, of 212 queries | 2.7 | 0.2, 0.0, 0.2 | 0, 0, 0 |
| Scan calls a second | 240 | 231, 232, 232 | 219, 220, 221 |
| Rows show, p99 ms |  | 410, 460, 460 | 300, 300, 330 |
| Query p99 ms |  | 25.6, 19.1, 15.0 | 14.3, 10.6, 22.5 |
| Cores |  | 1.9, 1.6, 1.6 | 1.6, 1.4, 1.8 |

Scan calls now equal legs. Reports cost 6.5 messages a second for each task. We expected rows to show later, and they show sooner: queries on one key used to be held to the last cut that all stores had agreed on.

With a writer paused for 5 s, the audit at a twentieth of its load had a p99 of 76 ms and a maximum of 180 ms, with a second cluster on the same four cores. That misses the goal of 50 ms, and has not been repeated on an idle machine.
In the simulation every such query ends within 20 ms.

## What went wrong

- **A missing mirror was taken for another stripe's.** A task that began and ended between two epochs lost its mirror, and an image then lacked its rows with no mark. 2,800 seeds passed, and seed 217 failed once another change had moved the draws (N610).
- **`Behind` had been shedding load.** Without it, [a flood on starved stores](bugs/N543.md) built a queue of 12 s, so the brake got a sign of its own for that.
- **The logged cut did not close [N322](bugs/N322-shown-rows-read-by-a-new-definition.md)**, as we had expected it to.
- **Three tests relied on live rows or marks that need no longer exist.** The chaos run required uncommitted rows after a loss of quorum, but the last commit may name none. Two tests got their partial answers from a dead writer that owed nothing.

## Left open

- Rows that Kafka lost in the same second as their writer vanished with no mark. [That now stops their partition](bugs/W65-heir-gives-up-shown-rows.md).
- A query [waits while both copies of its shard are down](bugs/N80-both-copies-down.md). A third store could now fetch exactly the missing chunks.

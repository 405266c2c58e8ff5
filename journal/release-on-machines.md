# The first release on several machines

Each figure here is from one run, at commit cc0f173 unless it says otherwise. The journal has
[the bottlenecks](scaling-out.md) that these runs found, and [why losing a store was an outage](losing-a-store.md).

## Method

The machines were AMD EPYC virtual machines. Their traffic went through tunnels, which cost up to a core on a
busy machine. Their speed differs by a factor of two, between machines and from hour to hour. Every node was started with
`bin/varve node` and [credentials](../docs/operations/security.md), so nodes used TLS and clients tokens over plain HTTP.

| Part | Machines |
| --- | --- |
| A **unit** of Varve | Eight of 4 cores and 16 GiB: 2 writers, 3 stores, 2 workers, 1 router |
| Metadata | Three more, of 2 or 3 cores, at every size |
| Kafka | Four brokers of 2 cores, and 16 partitions for each unit |
| Object storage | SeaweedFS 4.18 without replication: one master and filer, six to nine volume servers, and an S3 gateway on each Varve machine |
| Load | A generator of 8 cores that asks and checks every query, and three or four machines that send events for it |

Units are only a way to count: they form one cluster, with **one table**. History was thinned to 720 hours of 10,000 rows.
Runs lasted one to three minutes, so the current hour stayed far below its full size. Stores ran with `-Xms6g -Xmx6g -XX:+AlwaysPreTouch`,
and had the right to raise their threads' priority.

```sh
VARVE_TOKEN=... bin/varve bench --url ROUTERS --broker BROKERS --senders 4 --partitions 64 --history-rows 10000 \
  --events 2000000 --queries 1500 --warmup 10 --duration 30 --window 5 --seed 1
```

## Scaling

A capacity is the highest rate tried at which queries had a p99 under 100 ms.

### Events

These runs had 1,500 queries a second, and a compaction of the current hour. The smaller clusters were parts of the largest,
and those on 8 machines ran a few commits earlier. Each capacity is from a cluster that had already run under load.

| Varve machines, without metadata | 8 | 16 | 32 |
| --- | --- | --- | --- |
| **Events a second** | **1,000,000** | **1,800,000**, in one run of two | **2,000,000** |
| p99 of queries there | 58 ms | 37 ms, and 268 ms in the other | 50 ms |
| Answers checked, and wrong | 60,541, 0 | 60,216, 0 in the other | 60,692, 0 |
| The next rate, and its p99 | 1,250,000: 428 ms | 2,200,000: 630 ms, a few commits earlier | 2,600,000: timeouts, in the first run after a start |
| Share of linear | | 90% at best | 50%, and at most 65% |

On 16 machines, the run with 37 ms was a few commits earlier, and the verdict on its answers was lost. During the other, 26 more virtual machines
of ours were busy, perhaps on the same hosts.

Faster machines held 1,400,000 on 8 (p99 29 ms) and 2,500,000 on 32 (56 ms), and had 256 ms at 3,600,000. Those runs were of earlier
commits, and their answers were not checked.

**The two stores that hold the largest key run out of cores first.** That key has a tenth of the rows, and placement counts slots, not rows.
Its stores hold 72% of the rows among three stores, and still about a quarter among twelve.

| Mean cores of one process on 32 machines | Writer | Store | The busiest store | Worker | Router | A store's incoming MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000,000 events, 1,500 queries | 0.74 | 1.24 | 1.88 | 0.74 | 0.31 | 50 |
| 1,200,000 events, 6,000 queries | 0.45 | 1.23 | 1.91 | 0.36 | 0.56 | 30 |

**Above capacity, events come first and queries fail.** Writers slow down when stores are short of memory, but not when they are short of cores.
A first run after a start is also worse than later ones, despite the warm-up. No answer was wrong in these:

| Machines | Events a second, all taken in | Run | Of 45,000 queries, refused | Timed out | p99 |
| --- | --- | --- | --- | --- | --- |
| 8 | 1,400,000 | First | 1,597 | 25,411 | 10 s |
| 8 | 1,700,000 | Second | 11,600 | 3,549 | 10 s |
| 16 | 1,400,000 | First | 9 | 0 | 319 ms |
| 32 | 2,600,000 | First | 985 | 895 | 10 s |

### Queries

This curve is from commit 671d289, at 300,000 events a second, with 8 s at each rate (`--ladder`).

| Varve machines, without metadata | 8 | 16 | 32 |
| --- | --- | --- | --- |
| **Queries a second** | **11,000** | **21,500** | **36,000** |
| p99 there | 86 ms | 61 ms | 81 ms |
| The next rate, and its p99 | 12,500: 108 ms | 24,000: 166 ms | 40,000: timeouts and refusals |
| Share of linear | | 98% | 82%, or 72 to 91% within the ladder's steps |
| Answers checked, and wrong | 702,631, 0 | 1,210,935, 0 | 2,030,457, 0 |

Other runs of that commit did worse, while the generator or the nodes had other work: 104 ms at 8,000 on 8 machines, and 102 and 148 ms at 32,000 on 32.

Only the middle size was measured again, a few commits before cc0f173. It held **35,000** queries a second, the top of its ladder, at a p99 of 49 ms.
None of 1,289,318 answers was wrong.

### 3,000,000 events and 15,000 queries a second

This was not reached. A few commits before cc0f173 we tried 16 stores of 8 cores, with 4 writers, 8 workers and 4 routers of 4 cores.
In two steps of 14 s the cluster took 15,000 queries a second at a median of 6 to 9 ms, beside 2,200,000 to 4,200,000 events while it worked off a backlog.
But the largest key's two stores were full, and 0.6% and 8% of the queries were refused. The median store used half its cores.

The backlog came from a stall of 20 s earlier in the run, which [we put down to the machines](scaling-out.md#one-key-limits-3000000-events-with-15000-queries).
None of 609,671 answers was wrong.

## A real hour

At 671d289, one hour of 1.08 billion rows was rewritten by three workers, while 100,000 events and 500 queries a second went on.
The cluster also had 8 stores, 2 writers and a router, and each machine had 8 cores. Late events were appended to that hour, and
windows started inside it. No garbage collection was forced from outside.

```sh
bin/varve bench --url ROUTERS --broker BROKER --variant dense --dense-rows 1080000000 --events 100000 --queries 500 \
  --partitions 6 --history-hours 48 --history-rows 10000 --warmup 10 --duration 170 --replace-every 20
```

| Step | Result |
| --- | --- |
| Loading it as CSV | About 690 s |
| The first compaction, before events and queries began | About 450 s. Two workers ran out of their 22 GB of scratch disk, and the third did it alone. Workers now [bound their scratch](../core/INTERNALS.md#segments), which was [measured](bulk-loads.md) at a tenth of this size. |
| Backfill under load | **61 s** |
| Compaction under load | **56 s**, and 55 s the second time |
| Stored | 14.8 bytes a row; 1,263 segments in the whole table |
| Queries meanwhile | p50 6.9 ms, p99 36 ms; the top 20 of all advertisers had a p99 of 115 ms |
| Answers | 91,788 checked, none wrong, failed or marked |

The run does not count as a standard one, since three replace turns came while the hour was being replaced.

## Faults

Two runs on 32 machines had 1,200,000 events and 6,000 queries a second. That is 60% of the event capacity, with four times its queries.
The two stores of the largest key, which were the ones hit, were then 50 to 70% busy. Without a fault, p99 was 23 to 40 ms.
Figures are the worst of 5 s windows.

| Run | Fault | p99 | Refused with 429 |
| --- | --- | --- | --- |
| 1 | A store is cut off for 10 s | 41 ms, then 637 ms on its return | 0 |
| 1 | The other loses power, and is back 30 s later | 67 ms | 0 |
| 1 | 50 ms is added to the first one's link for 10 s, during a compaction of 140 million rows | Over 1% refused in one window | 592, within 15 s |
| 1 | Its disk is held to 2 MiB/s and 50 operations for 20 s | 113 ms | 0 |
| 1 | A writer loses power, 5 s before the run ends | 205 ms | 0; 13,219 answers were marked partial |
| 2 | The metadata leader loses power | 43 ms | 0 |
| 2 | A router loses power | 51 ms | 0 |
| 2 | A worker loses power | 58 ms | 0 |
| 2 | A store is destroyed | Over 1% refused in one window, and 38 ms again after 20 s | 984, within 10 s |
| 2 | About 50 s later, a compaction of 136 million rows, as the others take its slots | 2.3 s | 549, within 10 s |
| 2 | An empty machine takes its place | 186 ms | 0 |

None of 2,222,144 answers was wrong, and no query timed out. Every overload ended by itself, under the same load. **All 2,125 refusals came from
the largest key's other store,** the slower machine of the two, when it had that key to itself.

In run 1's first 25 s, with no fault, the generator measured a p99 of 440 to 630 ms while the routers measured under 100. We don't know why.

On 16 machines, a few commits earlier, 900,000 events and 3,500 queries a second met a store and a writer cut off, a slow link, a slow disk and a paused worker.
None of 437,182 queries failed, and p99 was 23 ms over the run. Its answers were not checked.

## Planned changes

`RollingRestartTest` runs 100 queries a second on one machine while it adds nodes, restarts all 13 in turn,
and removes five. In one run none of 7,144 queries failed or was wrong, and 521 were marked partial.

Name stores with numbers from 1, such as `store-7`, and add the next number. Placement then moves only that
store's share of the 128 copies of slots, and no store holds two copies more than another. A store that leaves
or returns moves only its own copies, whatever its number. Stores without a number from 1 to 128 are placed by
hash. The rows for a gap and for such names are means.

| Stores before | 2 | 4 | 8 | 12 | 16 | 24 | 32 | 45 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The new store's share | 42.7 | 25.6 | 14.2 | 9.8 | 7.5 | 5.1 | 3.9 | 2.8 |
| Copies moved | 42 | 25 | 14 | 9 | 7 | 5 | 3 | 2 |
| With one gap in the numbers | 43.0 | 30.2 | 16.6 | 12.8 | 11.5 | 5.1 | 5.2 | 2.9 |
| With names that have no numbers | 42.4 | 28.6 | 19.9 | 15.6 | 16.6 | 8.6 | 10.7 | 6.6 |

## Soak

One machine of 8 cores ran commit 23f140e, with the changes of d68bfc6, for 75 minutes at 30,000 events and 400 queries a second, a tenth of the standard
event rate. A replace came every ten minutes, and the events' clock crossed an hour boundary after 40.

```sh
bin/varve bench --variant soak --events 30000 --queries 400 --writers 4 --partitions 8 --history-rows 10000 --warmup 30 --window 60
```

None of 1,856,391 answers was wrong, failed or marked partial, and p99 was 4.5 ms. The slowest queries were `publishers` and
`advertisers`, at 9.0 and 7.8 ms. In the warm-up, p99 was 1.5 s.

| Minutes | 1 to 20 | 21 to 40 | 41 to 60 | 61 to 75 |
| --- | --- | --- | --- | --- |
| p99 of each minute, ms | 3.0 to 4.5 | 3.1 to 6.1 | 3.8 to 5.5 | 5.8 to 6.6, and 9.5 in one with a compaction |
| The cluster's memory, GiB | 6.7 to 8.8 | 6.7 to 7.4 | 7.4 to 9.2 | 8.4 to 9.6 |
| Segments | 749 to 774 | 777 to 856 | 801 to 820 | 823 to 908 |
| Object storage, GiB | 0.7 to 1.7 | 1.5 to 3.0 | 2.2 to 3.1 | 2.9 to 3.7 |

p99 rose from 3.7 ms at the boundary to 6.4 ms, and stayed there for the last ten minutes. That is too short to call it level: `publishers`
reads six hours, so its cost grows until six full ones lie behind it. Memory was still rising by about 45 MiB a minute, and had not reached the
stores' bounds. Segments and storage grew with the rows, of which the run deletes none.

## Goals not met

| Goal | Where it stands |
| --- | --- |
| 3,000,000 events and 15,000 queries a second together | The largest key's stores refuse some of its queries. |
| Ingestion capacity at 75% of linear | 50% from 8 to 32 machines |
| No query fails because one store is lost | At peak load, 0.1% of the queries were refused, since one store had the largest key to itself. |
| A soak that levels off | At a tenth of the event rate, p99 rose from 3.7 to 6.4 ms and was level for only the last ten minutes. Memory was still rising. |

# The metadata service, measured

These runs were made on several commits, most of them before the first release. At 5,000 commits a second of 15 segments each, a follower
of the feed received 7.3 MB a second.

Unless stated, each figure is from one run on an otherwise idle virtual AMD EPYC with 32 cores and 128 GiB.
Object storage was a directory on its one disk.

## On slow storage

`CutOffTest` prints these times, from each fault to the end of the work, on the rig's S3 server. They are
from three runs on a busy 32-core machine, or one where a single figure stands. A push takes 0.9 s at 200 ms a request, and 0.2 s at Amazon's latency.

| fault | storage | until | seconds |
| --- | --- | --- | --- |
| the leader is paused | 200 ms | a push is answered | 2.1 to 3.5 |
| the leader is cut off from storage | 200 ms | the same | 4.3 |
| a witness put is lost | Amazon's | the same | 2.3 to 2.4 |
| a writer is cut off from storage, or from Kafka | Amazon's | its partitions commit again | 5.8 to 6.1, and 4.8 to 5.1 |

## Commits

`bin/varve bench metadata --seconds 10` runs 3 replicas with syncing on, and 480 stream tasks. Each
commit seals one segment and allocates the next. Segments have summaries of 11 columns, but no files.
Times count from when a commit was due, and are in milliseconds unless stated. A one-hour replace is
timed from its lock to its commit, beside the 5,000 commits a second.

| at commit `3bf8520` | goal | measured |
| --- | --- | --- |
| 200 commits/s, no history: p50, p99 | | 8.2, 14.2 |
| 200 commits/s, 1,500,000 segments | p99 within 1.5 times | 6.2, 13.8 |
| 5,000 commits/s | p99 under 25 | 7.8, 18.6 |
| a one-hour replace, p50 | | 20.6 |
| while a backup is taken: p99, slowest | slowest under 50 | 20.0, 34.1 |
| while 720 hours are replaced, and snapshots written | slowest under 50 | 24.1, 36.3 |
| that replace's own commit | | 26 |
| slowest commit when the leader is paused, killed | under 1,500 | 601, 698 |
| a dead writer's tasks move | read again in 3 s | 1.2 s |
| a replica restarts | under 10 s | 6.8 s |
| a router restarts, on 3 busy cores shared with the replicas, at a later commit | under 10 s | 9.4 s |
| a replica's heap for each segment | | 396 B |

On an overloaded machine these goals are missed: at load averages of 43 and 97, p99 at 5,000 commits a
second was 44 and 130 ms.

A snapshot or backup of this timeline takes about 240 MB. A follower of the feed needs about 180 B of heap
for each segment, by `CatalogMeasurement 1500000 50000` in the test sources.

## Abandoned allocations

The goal is that 50,000 of them slow allocations and replaces by less than 10%, while present and while they are cleaned up.
**Medians and means meet it:** no interval reaches past +3.5%. For an allocation's p99, the run cannot exclude +13%.

Each round has four windows of 2 s: without them, with them, with their writer's end, and without again. A window is
compared with one of the two outer ones, in turn. The table gives the median change over 70 rounds, and its 95% interval by the sign test.
An allocation here is a commit that allocates its successor. The run had three cores of a busy machine, with the optimizing compiler on.

```sh
bin/varve bench metadata --segments 150000 --rate 1000 --seconds 8 --rounds 70
```

| | without, ms | while present | during clean-up | last window against first |
| --- | --- | --- | --- | --- |
| allocation, p50 | 8.8 | -6.3% (-9.5 to +0.7) | -3.4% (-6.5 to +2.6) | -0.8% (-5.6 to +5.0) |
| mean | 9.1 | -6.9% (-10.2 to +1.8) | -1.0% (-4.5 to +2.4) | -0.4% (-8.1 to +7.0) |
| p99 | 19.9 | -11.0% (-24.0 to +10.3) | +2.4% (-10.8 to +13.2) | +2.8% (-9.2 to +19.2) |
| one-hour replace, p50 | 25.9 | -7.5% (-18.4 to +0.6) | -3.8% (-15.2 to +0.7) | -0.3% (-8.8 to +4.6) |
| mean | 26.1 | -8.8% (-14.3 to +3.5) | -4.9% (-10.2 to +2.8) | -0.3% (-10.3 to +5.4) |
| p99 | 44.7 | -4.5% (-14.0 to +5.6) | -2.3% (-12.3 to +4.7) | +4.4% (-9.0 to +15.1) |

`AbandonedMeasurement 50000 HOURS` in the test sources gives a replica's own CPU time for each command, with its delta and without Raft.
These are medians of 101 alternating rounds, in microseconds.

| | without | 50,000 over 720 hours | without | 50,000 in the hour that is used |
| --- | --- | --- | --- | --- |
| allocate | 4.4 | 4.4 | 4.1 | 4.3 |
| commit | 7.5 | 7.6 | 6.9 | 7.3 |
| replace one hour | 28.7 | 28.8 | 26.8 | 26.9 |
| replace 720 hours | 1,504 | 1,672 | 1,512 | 1,502 |
| end their writer, which is the whole clean-up | 311 | 2,682 | 221 | 1,556 |

## Planning

A router reads one number for each bucket of a query, and no segment. A store then picks the files.
`PlanningMeasurement` in the test sources times that for one key over 720 hours, with 720 files
picked each time.

| segments | 720 | 15,120 | 150,480 | 1,500,480 |
| --- | --- | --- | --- | --- |
| median, µs | 10.5 | 12.9 | 5.0 | 9.9 |

The first query for a slot after a group of 64 buckets has changed passes over that group's files.

## Hundreds of processes on one machine

300 processes with 8 stores hold the standard load on 32 cores, and pass `bin/varve chaos`. **With 45 stores they start,
but collapse under that load.** [The journal](hundreds-of-processes.md) says why.

`bin/varve up` adapts a cluster that crowds its machine. `--set` and [JVM options](../docs/operations/deployment.md#memory-and-disks)
override it.

| when | what changes | for 280 writers and 8 stores on 32 cores |
| --- | --- | --- |
| over 6 nodes a core, with 3 cores or more | Leases last 10 s, and `meta.electionMillis` is 500. With at least 6 cores and at most a store for every two, the [warm-up](../docs/operations/deployment.md#warm-up) may take 25 s. | A dead writer's partitions wait 10 s. |
| live polls would pass 240 a second for each core, counting each chunk as 8 more | `writer.chunkMillis` grows, up to 1500. `writer.commitMillis` is four times that, from 1000 to 4000, and `meta.entryMillis` an eighth. | 583, 2332 and 72 ms |
| over 3 writers a core | Their compiler inlines less, and they keep the usual priority. | applies |
| over 8 stores, and more than cores | Stores use the Serial collector and no optimizing compiler. | does not apply |

```sh
SIZE="--meta 5 --writers 280 --stores 8 --routers 3 --workers 4"
bin/varve bench idle $SIZE --settle 40 --seconds 15
bin/varve bench $SIZE --partitions 280 --history-rows 2000 --warmup 60 --duration 70 --window 10
bin/varve chaos $SIZE --lanes 280 --faults 7 --seed 2 --replace-every 10 \
  --episodes KILL,PAUSE,WIPE,ROLLBACK,PARTITION,STORM,QUORUM_LOSS
```

| at commit `7497633` | goal | measured |
| --- | --- | --- |
| start, with the class cache already made | under 90 s | 63 s |
| idle, each writer on an empty partition | under 2 cores | 0.96 cores and 44 GiB |
| the standard load, with 2,000 rows in each hour of history | held | No query failed, and none of 198,364 answers was wrong. p50 was 1.4 ms and p99 24 ms, on 10.8 cores and 55 GiB. Events showed in 930 ms at p99. |
| its first 10 s | | p99 was 540 ms, and 137 answers were marked partial. |
| chaos, at 5,000 events and 100 queries a second for each of two tables | every promise | Held through 18 faults, and through 24 with `--lanes 48 --faults 10 --seed 1` at `740ccaa`. The last 8 of each wipe every store. |
| 240 writers, 45 stores and 6 routers: start | under 90 s | 63 s |
| the standard load on those | held | Missed. 33,125 of 52,705 queries failed or were refused in the warm-up, and the run was stopped unchecked. Chaos was not run on them. |

Other work may have used up to 8 of the cores during the first load run. The chaos runs leave out the Kafka, blackout and forgetful
majority episodes.

| idle | processes | cores each | MiB each |
| --- | --- | --- | --- |
| writer | 280 | 0.0014 | 105 |
| store | 8 | 0.0304 | 1,205 |
| router | 3 | 0.0327 | 1,294 |
| worker | 4 | 0.0092 | 166 |
| meta | 5 | 0.0391 | 348 |

The writers' heap limits add up to 123 GiB, so they fit a 128 GiB machine only while few of them take large
pushed batches at once.

## 1,000 nodes

`ThousandNodesTest` runs real sessions, feed followers, leases and the catalog in virtual time, without
Raft. Four nodes in five are writers. It counts all traffic with the leader for 12 s around each event,
and fails if calls, bytes or loop tasks grow more than 11 times from 100 nodes to 1,000.

| event | calls, 100 nodes | calls, 1,000 | kB, 100 nodes | kB, 1,000 | tasks moved |
| --- | --- | --- | --- | --- | --- |
| none | 3,120 | 31,200 | 89 | 890 | 0 |
| an allocation | 3,120 | 31,200 | 93 | 930 | 0 |
| a writer joins | 3,231 | 32,031 | 116 | 1,142 | 0 |
| a store joins | 3,279 | 32,079 | 122 | 1,147 | 0 |
| a writer falls silent | 3,176 | 31,256 | 115 | 1,126 | 1 |

Two things do grow faster: every router polls every store, and every store polls every task that has
pending rows.

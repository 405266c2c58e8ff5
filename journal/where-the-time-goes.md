# Where the time goes

## The question

A 32-core run says how many CPU seconds each role takes. Its processes share cores, a disk and a loopback device, so it cannot say which machine is last, or what the network costs.
The largest single machine that could be watched has 32 GiB of disk, and a real hour needs 80. So the main job runs on separate machines, to answer:

1. In each phase, how far is the cluster from its hardware's limit, and do its machines compute, send, or wait?
2. At which rates of queries and of events does it break, and what runs out first?

## Method

Each figure is from one run on 22 AMD EPYC virtual machines with 114 cores. The job had its full size: 1.3 billion rows at the start, of which 1.1 billion were the last 62 minutes,
300,000 events a second through 48 writers, 1,500 queries a second, and a replace every 30 s. Older history was thin, and the steady part lasted 3 minutes, not 5.

| Role | Machines and cores |
| --- | --- |
| Writers | 3 of 8, with 16 processes each |
| Stores; workers | 4 of 8; 2 of 8. Each had 24 GB of disk. |
| Routers; replicas | 2 of 4; 3 of 2 |
| Kafka; generator | 1 of 6; 1 of 8 |
| SeaweedFS | 5 of 2, and 1 of 4 with the filer |

Traffic went through tunnels that use the machines' cores. A round trip took at least 2 ms, and no storage server sent over 300 MB a second. Hosts withheld 2 to 12% of most machines' cores, and 41% of one router's.
So latencies are several times those of [one quiet machine](../docs/performance.md). Shares and counts carry over better than times do.

```sh
bench/where/record.py MACHINE.gz DATA_DIR &      # on each machine
bin/varve bench --url ROUTERS --broker BROKER --variant full --warmup 60 --duration 460 --window 5 \
  --ladder 5000,10000,15000,20000,30000,40000 --every-step --step 10
bench/where/report.py *.gz steady=FROM-TO backlog=FROM-TO

# The same figures on one machine, for the phases that the bench names
bench/where/record.py run.gz /var/tmp/run bin/varve bench --dir /var/tmp/run --variant full --ladder && bench/where/report.py run.gz
```

Writers got SIGTERM at 245 s and were started at 365 s. A store was killed at 460 s, and started 2 s later. The recorder reads the kernel's counters for each thread, and each node's metrics, every 2 s.
*Sending* is time in the kernel, most of which we take to be the network's. Figures with slashes are for half of the machines or processes, 90% of them, and the last. Methods' shares are from Flight Recorder.

## At `3487abb5`

None of 2,173,925 answers was wrong.

### How long, and the limit

| Phase | Took | Limit | How the limit is counted |
| --- | --- | --- | --- |
| A query | 7.5 ms, and the slowest 1% 34 to 41 ms | 4.1 ms | Two round trips, and [0.1 ms of work](cpu-a-query.md#each-class-against-its-roofline) |
| An event, until visible | 270 to 330 ms, and the slowest 1% 0.5 to 1.6 s | 8 ms | Round trips to Kafka and to a store, and the query |
| An event, until committed | Up to 1 s of gathering, and then 100/111/117 ms. 2.3% of commits took over 300 ms. | 29 ms | The fetch, a small PUT of 23 ms, and two round trips for the commit |
| Compacting the live hour, 384 million rows | 31 s. The workers were done after about 24 and 28. | 12 s | 7.1 GB go once to workers and twice to stores, at 1.8 GB a second. Its 69 CPU seconds would take 4 s. |
| A backfill of 753 million rows | 52 s | 23 s | The same, for 14 GB |
| A backlog of two minutes, from the writers' start | They read after 36/50/54 s, and had cleared it after 74/88/106 s. | 8 s | Kafka sends 2.5 GB at 300 MB a second. At 2.5 µs a row, 72 cores need 1.3 s. |
| A killed store | Ready after 21 s. No query failed. | 3 s | The supervisor's 2 s, and a JVM's start. Its files are on its disk. |
| The first queries after the load | 25 s with a p99 over 2 s, and 609 timeouts | None | All files were on the stores' disks. |
| Loading history | 504 s | 390 s | The generator sends 117 GB of CSV at 300 MB a second. The writers' cores would need 102 s. |
| The most queries a second | 30,000 without a refusal, at a p99 of 241 ms. Only 5,000 and 15,000 had a p99 under 100 ms. Of 40,000 it served 34,800. | 320,000 | 0.1 ms each on the stores' 32 cores. At their measured 0.12 ms, the routers' 8 cores allow 66,000. |
| The most events a second | 1,000,000 held, at a query p99 of 27 ms. At 1,500,000 that was 717 ms, and 241 answers were marked. | 29,000,000 | 2.5 µs a row on 72 cores. The one broker's link allows 4,300,000. |

The delays until visible are from the ladder's steps up to 30,000, since the timed part holds the backlog. The last row is from two checked runs of 45 s on new tables with thin history.
The second was to have 2,000,000, but the senders fell behind, so **the rate at which intake breaks was not found.**

### What the machines did

Each cell has the percent of cores that were computing, sending, waiting for a disk, withheld by the host, and idle.

| Phase | Writers | Stores | Workers | Routers | They waited for |
| --- | --- | --- | --- | --- | --- |
| Steady | 12, 6, 0, 5, 78 | 15, 9, 0, 6, 70 | 14, 10, 0, 8, 67 | 7, 15, 0, 24, 52 | Timers: 150 ms for a fetch, and 1 s for a commit. Of a commit's 100 ms, its PUT takes 41, and the leader 50, with a PUT of 23 to the witness. |
| Compaction | 13, 6, 0, 5, 78 | 22, 14, 0, 10, 53 | 25, 18, 0, 14, 42 | | Storage. The job used 2.2 of 16 cores, and a PUT took 380 to 440 ms. |
| Backfill | Stopped | 22, 15, 0, 14, 47 | 29, 21, 0, 3, 46 | 9, 11, 0, 9, 68 | Storage. The job used 3.6 cores, a GET took 360 ms and a PUT 450. |
| Backlog, 20 to 70 s | 61, 13, 0, 6, 20 | 34, 18, 0, 11, 36 | 31, 24, 0, 5, 39 | 10, 14, 0, 19, 56 | First cores, of which compilers took half. Then `CatchUp`, which held 25 to 35 of the 48 tasks. |
| A store's restart | 20, 6, 0, 6, 69 | 29, 13, 0, 9, 48 | 15, 11, 0, 6, 68 | 9, 14, 0, 16, 59 | Its rehearsal, for 11 s |
| The first 30 s | 22, 7, 0, 22, 50 | 45, 23, 1, 4, 26 | 24, 18, 0, 16, 41 | 15, 14, 0, 30, 40 | The stores' cores: scans took 7.7, layouts 5.1 and compilers 2.0. |
| Loading history | 20, 9, 0, 13, 58 | 4, 17, 1, 14, 64 | 18, 14, 0, 10, 57 | 6, 19, 0, 24, 51 | The links of the generator and the routers |
| 30,000 queries | 15, 7, 0, 15, 63 | 50, 19, 1, 6, 23 | 29, 20, 0, 2, 48 | 38, 35, 0, 6, 19 | Cores. On average 16 of the stores' threads waited for one. |
| 40,000 queries | 16, 6, 0, 8, 70 | 50, 18, 0, 4, 26 | 33, 16, 0, 3, 47 | 47, 34, 0, 9, 9 | The routers' cores, and the windows of busy keys |
| 1,500,000 events | 19, 9, 0, 24, 48 | 24, 16, 0, 7, 52 | 24, 15, 0, 4, 57 | 8, 12, 0, 9, 71 | The senders. Tails held 450 to 650 MB, ten times the usual. |

At the steady load Varve took 11.9 cores: stores 5.5, writers 3.1, workers 1.9, routers 0.9 and replicas 0.6. A query spent a mean of 6.0 ms in its router.
Of that, 2 ms were the round trip, 1.1 the stores' scans and 0.4 the router's work. The other 2.5 were not traced, but the router with the worse host had 3.6 ms more than the other.

### Why the last were last

| The last | Why |
| --- | --- |
| The slowest 1% of queries | A slower machine, and other work. The routers' means were 4.2 and 7.8 ms. With neither events nor a large replace, the p99 fell to 14 ms. |
| The busiest store, at 1.7 cores against a median of 1.3 | More work. It received a fifth more fresh rows than the least busy. |
| The last writers to clear their backlog | A fault. 14 sessions of starved writers ended as their tasks began, 11 of them on the machine of the last two. |
| The last worker of a compaction | More work. In the first compaction, the other began 8 s later. |
| 614 timeouts and 209 refusals, as the backlog cleared | A fault. During a backfill of 763 million rows the stores' disks filled up, since their caches' bound exceeded the free space. Two stores then fetched 800 ranges a second. |

### What to change

1. **Stores derive the same layouts again after every rewrite, on both copies.** That takes more than all scans at the steady load, 1.8 cores against 1.7, and 3.5 to 5.3 cores during a replace or a backlog.
   Three quarters of it or more is the rollup for large keys. Their absence is also the likeliest cause of the slow first queries. Stores are busy, so they need less to do.
2. **A backlog takes 13 times its limit.** A third of that passes before a row is read, and in the rest tasks mostly wait. That is coordination.
3. **A query costs the stores 0.4 ms at best,** four times its roofline.
4. A replace is within three times its limit, which storage sets. Events wait for timers that were chosen to save requests, and are well within the promised 5 s.

## At `dc3b1dd8`

This build commits backlogs as files, runs short scans on I/O threads, warms nodes on copies of traffic, and bounds a cache by the free room. The run was the same, on new machines, with three more of 4 cores to send events.
None of 2,032,690 answers was wrong. **The hosts were much busier.** They withheld 14% of the stores' cores and 22% of the writers', against 6 and 5, and storage's small PUTs took twice as long.
So the two runs do not separate the code from the machines. The limits are those above.

| Phase | Took | Before | Limit |
| --- | --- | --- | --- |
| A query | About 11 ms, and the slowest 1% 54 to 64 ms | 7.5, and 34 to 41 | 4.1 ms |
| An event, until visible, the slowest 1% | 0.7 to 1.3 s | 0.5 to 1.6 | 8 ms |
| A commit, after its gathering | 216/423/432 ms | 100/111/117 | 29 ms |
| Compacting the live hour, 387 and 412 million rows | 42 and 36 s | 31 and 37 | 12 s |
| A backfill of 753 million rows | 57 s | 52 | 23 s |
| A backlog: the first row read | 47/67/67 s | 36/50/54 | |
| A backlog: cleared | 59/69/71 s, at up to 3.5 million rows a second | 74/88/106, at up to 1.7 | 8 s |
| A killed store | Ready after 24 s. No query failed. | 21 | 3 s |
| The first queries after the load | 25 s with a p99 over 1 s, 1,630 refusals and one failure | 609 timeouts | None |
| Loading history | 556 s | 504 | 390 s |
| The most queries a second | 5,000 at a p99 under 100 ms. **10,000 had a p99 of 1.2 s, and 15,000 of 2.7 s with refusals.** Of 40,000 it served 23,000. | 111 ms, 77 ms, and 34,800 | 320,000 |
| The most events a second | At 2,000,000 it fell behind, and then caught up at 2,500,000. Rows showed after up to 8 s, and queries had a p99 of 339 ms. | Not found | 4,300,000 |

| Phase | Writers | Stores | Workers | Routers | They waited for |
| --- | --- | --- | --- | --- | --- |
| Steady | 13, 7, 0, 22, 58 | 19, 12, 0, 14, 56 | 15, 10, 0, 16, 58 | 8, 13, 0, 21, 57 | Timers, as before. A commit's PUT took 83 ms, and the leader 123. |
| Backlog, 20 to 70 s | 75, 15, 0, 2, 7 | 26, 19, 1, 15, 38 | 26, 16, 0, 14, 43 | 6, 10, 0, 30, 53 | The writers' cores, of which compilers took 9.3 of 20. Then storage: a PUT took 0.9/1.7/2.6 s. Hardly a task was held. |
| A store's restart | 25, 8, 0, 10, 58 | 33, 17, 1, 12, 37 | 31, 22, 0, 15, 30 | 8, 13, 0, 19, 59 | Its warm-up, on 528 copies |
| The first 30 s | 23, 7, 0, 11, 59 | 42, 20, 0, 20, 17 | 13, 7, 0, 17, 62 | 17, 13, 0, 18, 51 | The stores' cores: layouts took 4.3, scans 4.0, compilers 2.9 and I/O threads 2.4. |
| 15,000 queries | 14, 6, 0, 4, 77 | 48, 18, 0, 15, 18 | 27, 13, 0, 6, 54 | 29, 26, 0, 10, 34 | The stores' cores. I/O threads took 7.4, layouts 3.9 and scan threads 2.8. |
| 40,000 queries | 14, 6, 0, 5, 77 | 52, 16, 0, 22, 8 | 31, 23, 0, 15, 29 | 46, 30, 0, 9, 14 | The stores' cores |
| 2,000,000 events | 31, 9, 0, 2, 59 | 27, 18, 0, 16, 39 | 25, 16, 0, 32, 26 | 8, 16, 0, 31, 44 | Not traced. Commits took 350 to 550 ms. |

The last were probably last because of their machines. In the steady part, one host withheld 58% of its writers' cores, and another 41% of a router's.

What stands in the way:

- **A backlog now waits for cold writers.** Sixteen JVMs that start on 8 cores need 47 s or more to read a row, and the backlog is gone 4 to 12 s later.
- **Queries suffered as it cleared.** 4,147 were refused and 17 failed within 20 s. Storage was saturated, a backfill had filled the stores' caches, and queries had to fetch. Before, 823 were lost.
- **Queries may have become slower at real density.** At 15,000 a second a query took the stores' scan and I/O threads 0.68 ms. The earlier run had 0.40 at 30,000, and fewer queries share an answer at the lower rate.
  Busier hosts, full caches and scans on I/O threads are all suspects. Run `full` with a ladder on one quiet machine, for both builds, before changing anything.
- **Layouts** still take 2.2 cores at the steady load, and 4 to 5 under a replace.

## Comparisons on one machine

Each pair ran alternately, three times, on a machine of 32 cores that ran nothing else, with thin history.

```sh
bin/varve bench --variant catch-up --writers 8 --history-hours 48 --history-rows 20000 --warmup 15 --calm 5 --surge 120 --duration 180 --seed 1
bin/varve bench --variant restarts --history-rows 20000 --warmup 30 --duration 10 --replace-every 15 --calm 3
bin/varve bench --variant overload --overload queries --query-capacity 35000 --times 2 --surge 10 --calm 4 --history-rows 20000 \
  --queries 6000 --warmup 35 --duration 5 --ladder 24000,32000,40000,50000 --every-step --step 6
bin/varve bench --history-rows 20000 --warmup 25 --duration 20
```

No answer of these was wrong.

| Run, old and new | Figure | Old | New |
| --- | --- | --- | --- |
| `catch-up`, `5a9c9020` and `5dac33fe` | Cleared, s after the restart | Not in 55, 44.1, 43.8 | 14.6, 15.3, 14.3 |
| | Query p99 meanwhile, ms | 1,672, 141, 175 | 30.5, 15.1, 17.5 |
| | Stores' CPU seconds | 413, 314, 314 | 244, 224, 240 |
| | Writers' CPU seconds | 262, 213, 223 | 257, 250, 262 |
| `restarts`, `3f8b0e69` and `53e061d5` | A killed store: the worst second's p99, ms | 16, 738, 358 | 18, 982, 35 |
| | An empty disk | 19, 20, 102 | 31, 18, 24 |
| | A router | 24, 100, 402 | 53, 43, 69 |
| | Lost of 180,000 queries in a first start | 612, 0, 556 | 48,341, 42,701, 48,332. The rehearsal was therefore kept for first starts. |
| `overload`, `5a9c9020` and `1aac205a` | Refused at 24,000 a second | 805, 16,604, 19,438 | 0, 1,493, 0 |
| | Thousands served of 32,000 | 29.1, 26.9, 26.6 | All, at a p99 of 72, 201 and 55 ms |
| | Of 40,000 | 18.7, 28.9, 29.0 | 37.6, 31.9, 34.9 |
| | Of 70,000 | 25.3, 23.3, 24.6 | 32.4, 22.5, 29.5 |
| | Those answers' p99, ms | 654, 497, 484 | 1,175, 1,888, 1,627 |
| Standard, `3487abb5` and `56321d3d` | Query p99, ms | 12.5 on a busy host, 5.3, 5.8 | 5.5, 5.7, 6.4 |
| | The cluster's cores | 6.7, 5.5, 6.3 | 5.9, 5.8, 6.0 |
| | Writers' CPU seconds | 41, 34, 37 | 35, 36, 38 |
| | Queries lost in the warm-up | 980, 0, 0 | 0, 0, 1,052 |

**The comparison of `cold` failed.** We allowed 215 s a run, and all six were cut off before their verdicts, so their answers count as unchecked. Days took 85 s to roll up.
The options were `--writers 8 --history-rows 100000 --warmup 25 --duration 10 --surge 6 --calm 4`. The progress lines show no gain at that size. Of about 32,000 queries in the three bursts,
`871af76a` refused 8,875 and 11,894, and `dc3b1dd8` 16,473, 12,262 and 8,389. They do not say which were on the last day.

## The design target on machines

Ten times the standard load does not fit on 32 cores, and one machine cannot lose a zone. So the questions for machines are:

1. Do 24 machines in three zones carry 3,000,000 events and 15,000 queries a second, with replaces, at a p99 under 50 ms?
2. How long do the losses of a writer, a store and a zone last, now that backlogs commit as files?
3. How does capacity grow from a quarter of the stores, and what limits it?

### Method

The build was `5c3a361d`, which lacks [the fix for one hot I/O thread](one-hot-thread.md) and [that for floods of the cache](cache-under-floods.md). We held 50 machines with 270 cores for 25 minutes.
Varve had 12 stores and 3 workers of 8 cores, 6 writers and 3 routers of 4, and 3 replicas of 2. Kafka had 4 machines, SeaweedFS 13, and the generators and senders 6.
It was driven as [the manual](../docs/operations/scale.md) says, with a ladder and for less time. Hosts withheld 7 to 10% of the stores' cores, but up to 55% of one store's, and about 40% of one router's.

**We could not run ten minutes.** The bench allows 4 KB for each answer that it keeps, so those would need 36 GB, and the largest machine had 32 GiB. Checking 3.2 million answers took 7 minutes, and filled a heap of 27 GiB.
So there were two runs of about three and a half minutes on new tables, one with a ladder and one with faults. A run on 3 stores, 2 writers, a worker and a router came first. None of their 7,167,112 answers was wrong.

### How long, and the limit

| Phase | Took | Limit | How the limit is counted |
| --- | --- | --- | --- |
| A query | 13.6 ms, and 1.3% were refused. The median 5 s had a p99 of 565 ms, and the best 35. | 4.1 ms | Two round trips, and 0.1 ms of work |
| An event, until visible | 1.3 s, and the slowest 1% 7.0 s | 8 ms | As above |
| A commit, after its gathering | 415/786/786 ms when calm, and 564/1,532/1,532 at the worst | 50 ms | 10 MB at 300 MB a second, and a small PUT |
| Compacting the live hour, 414 and 692 million rows | 36 and 40 s | 6 and 10 s | At 19 bytes a row they go once to workers and twice to stores, from 12 servers of 300 MB a second. |
| A killed writer | Its session ended after 2 s. Answers were partial for 2.8 s, and marked lagging for about 14. | 2 s | Its lease |
| A store that was cut off | None partial. 2,350 queries were refused within 7 s. | None | The other copy is warm. |
| A zone that was cut off | Answers were partial for 2.3 s, and marked lagging for about 26. 3,315 queries timed out in the next 66 s. | 2 s | The writers' lease |
| The most queries a second | 22,500 at a p99 of 77 ms, and 30,000 at 111. Of 45,000 it served 33,000. | 100,000 | 0.12 ms each on the routers' 12 cores |
| The same on a quarter of the stores, at 750,000 events | 3,750 at a p99 of 44 ms, 11,250 at 47, and 15,000 at 177. Of 22,500 it served 15,900. | 33,000 | The same on 4 cores |

### What the machines did

Each cell has the percent of cores that were computing, sending, waiting for a disk, withheld by the host, and idle.

| Phase | Writers | Stores | Workers | Routers | They waited for |
| --- | --- | --- | --- | --- | --- |
| The first 50 s that were timed | 23, 11, 0, 9, 58 | 26, 13, 0, 10, 50 | 19, 15, 0, 25, 40 | 22, 25, 0, 18, 33 | Storage. A writer's PUT took 290 ms, and a store's GET 120. |
| The worst 16 s | 23, 11, 0, 13, 53 | 33, 19, 0, 7, 39 | 20, 12, 0, 8, 60 | 20, 21, 0, 19, 39 | Stores, of whose threads 35 waited for a core. A GET took 186/336/378 ms. |
| The calmest 30 s | 20, 10, 0, 10, 60 | 24, 12, 0, 7, 56 | 22, 13, 0, 10, 55 | 22, 27, 0, 21, 28 | Timers, and the routers' cores |
| 45,000 queries | 18, 8, 0, 7, 68 | 42, 13, 0, 6, 38 | 38, 24, 0, 12, 24 | 30, 23, 0, 24, 23 | Not separated. The generator sent 2.4 s late, and a compaction ran. |

When calm, Varve took 40 cores: stores 26.5, writers 5.0, workers 4.2, routers 3.4 and replicas 0.7. So writers took 600,000 events a CPU second. Of the stores' cores, I/O threads took 10.6, scans 4.9, and layouts, collections, sorting and loading about 2.1 each.

### Why the last were last

| The last | Why |
| --- | --- |
| The queries that waited for storage: 1.9% of them, at a median of 926 ms | They fetched, although the whole table was a small part of the stores' disks. We infer that files were published before their stores had loaded them. |
| Queries on all keys, of which 14% were refused | They wait for the slowest store. |
| The queries of the worst 16 s | The largest tail grew from 550 to 1,630 MB, and scans took 11.7 cores against 4.9. No compaction ran then. We did not trace whether late files caused the long tails, or the reverse. The generator itself sent up to 3.7 s late in this run. |
| The timeouts after the zone's loss | The remaining routers counted no failure, so these were probably the generator's attempts on the lost router. |

### What stands in the way

1. **Stores take in too many bytes.** When calm, each wrote 66/89/122 MB a second to disk. That is over 260 bytes an event in all, where two settled copies need 38. Storage sent about 1 GB a second,
   and its requests took four to ten times as long as at rest. The lag marks, the fetching queries and the long tails all came with slow requests, before any fault. Fewer rewrites of young rows, or young files sent straight to stores, are the things to try.
2. **Placement does not settle.** In each run the table went from a width of 1 to 16 and back to 8, and shards moved once or twice more. Each step reloads rows at the full rate of events. The one calm half minute came after the change to 8.
3. **Capacity grows by half as much as the stores.** Four times the stores and three times the routers served 2.0 times the queries under 100 ms, and 2.1 times at most, beside four times the events. At the top of both ladders the one generator sent seconds late, so neither figure is shown to be Varve's limit.
4. **The bench cannot check ten minutes.** It must check answers as they come, or divide the queries among generators.

Intake is no longer the limit. After the zone's loss, four writers of 4 cores went on at 3,000,000 events a second with a third of their cores. The lag marks came back three times in the last 40 s, during a compaction of 733 million rows.

## Real density on one machine

Each figure is from **one** run on 32 cores that ran nothing else, since a run takes six to ten minutes. No answer was wrong.

```sh
bin/varve bench --variant full --history-rows 20000 --store-dir /dev/shm/s --warmup 45 --duration 30 \
  --ladder 10000,15000,20000,30000 --every-step --step 8 --seed 11
bin/varve bench --variant cold --writers 8 --history-rows 400000 --warmup 30 --duration 15 --surge 8 --calm 6 --seed 11
bin/varve bench --variant month --history-rows 216000000 --filled 3 --warmup 50 --duration 30 --surge 25 --calm 4 --seed 11
```

| `full` | `3487abb5` | `23ce6fd9` | `2e6842d6` |
| --- | --- | --- | --- |
| Seconds that the CPUs waited for their host | 353 | 2 | 65 |
| p99 ms at 1,500 a second | 14.0 | 8.1 | 10.5 |
| The store's cores then, and those of its layouts | 4.1, 1.70 | 3.5, 1.45 | 2.9, 0.66 |
| Refused of 67,600 in the warm-up | 0, at a p99 of 3.6 s | 4,476 | 4,385 |
| p99 ms at 10,000 and 15,000 | 6.3, 174 | 5.8, 33 | 6.4, 20 |
| At 20,000 | 74 | 1,895 refused | 12 |
| Served of 30,000, and their median in ms | 27,468, 639 | 24,361, 6.5 | 29,825, 3.1. The p99 was 134, and 100 were refused. |

**We had guessed that queries had become dearer, and they had not.** At 20,000 the store took 8.2 cores against 9.9. But it refused queries while 38% of the machine was idle, because [one I/O thread had most scans](one-hot-thread.md).
The third column has that fix. The refusals in the first 10 s after a load remain.

| | `23ce6fd9` | `0dca932d` |
| --- | --- | --- |
| `cold`: the p99 of cached queries before the bursts, ms | 6,383 | 8.5 |
| The same in the three bursts | 2,707, 1,481, 3,266 | 44, 935, 171 |
| Queries on the last day that the bursts lost | 8,292, 6,303, 6,620 | None |
| Old weeks that were refused, of about 2,400 | 2,264, 1,986, 1,531 | 2,121, 2,256, 1,979 |
| `month`: lost of 45,000 timed queries | 2,677 | 870 |
| The p99 of its cached and fetched queries, ms | 4,754, 9,603 | 2,405, 2,477 |
| Refused in a restart, and on an empty disk | 1,497, 12,957 | 0, 921 |
| Rows showed, at p99 | 20 s | 0.9 s |
| Waiting for the disk, and idle | 33%, 4% | 4%, 13% |

Only the second `cold` counts. [Another entry](cache-under-floods.md) has the causes. **`month` has a fifth of its density here.** At full density its stores need 250 GB of disk, and the machine had 79.
We tried three eighths with the stores' files in memory, on the guess that they would hold only what queries read. They had filled 89 GB when the load ended, and the run was killed as its queries began.
Four stores, Kafka and the mock of S3 share one disk, which wrote 510 to 640 MB a second. So only separate machines can say whether `month` meets its goals.

## Two runs that we cut off

Our own time limits ended both, so **neither has a verdict.** Both were on 32 quiet cores.

- `bench attribution --clicks 250000000` had 270 s. Its three jobs took 10.8, 5.6 and 4.6 s, against DuckDB's 13.9, 11.0 and 11.1. After a first query of 372 and 166 ms, two advertisers' queries took 50 to 94 ms.
  It had not printed the larger advertisers' times or the killed worker's, and we do not know how long it had spent on those.
- `bench standby --duration 45 --kills 1` had 330 s, and left no figure. Allow it ten minutes.

## At `9ac6101b`, before the work on the slowest 1%

This build has the first fixes after 0.6.0. Each figure is from **one** run on 32 Xeon cores that ran nothing else, and whose host withheld none. No answer was wrong.

```sh
bench/where/record.py run.gz /var/tmp/run bin/varve bench --dir /var/tmp/run --variant full --history-rows 20000 \
  --store-dir /dev/shm/s --warmup 45 --duration 95 --seed 21
bin/varve bench --variant catch-up --writers 8 --history-hours 48 --history-rows 20000 --warmup 15 --calm 5 --surge 120 --duration 180 --seed 1
```

| Phase | Took | Limit | How the limit is counted |
| --- | --- | --- | --- |
| A warm query | 0.8 ms, and the slowest 1% 4.4 ms | 0.2 ms | Two round trips on loopback, and 0.1 ms of work |
| The first queries after the load | The p99 of each 5 s was 4,889, 3,467, 132 and 18 ms. None was refused. | As when warm | All files were on the store's disk. |
| An event, until visible | 180 ms, and the slowest 1% 810 ms | 1 ms | The rest is timers that save requests. |
| A commit, after its gathering | 33/34/35 ms | 5 ms | A PUT and a commit on local disks |
| Compacting the live hour, 369 and 396 million rows | 10 and 11 s | 4 s | Its 100 CPU seconds on the 25 idle cores |
| Loading 1.13 billion rows | 204 s | 140 s | The writers' 4,500 CPU seconds on 32 cores |
| A backlog of 36 million events, from the writers' start | Ready after 2.0 s, reading after 4.7 and cleared after 9.0, at a query p99 of 7.6 ms | 3 s | 2.5 µs a row on 32 cores |

| Phase | Percent computing, in the kernel, waiting for the disk, and idle | The store's cores | It waited for |
| --- | --- | --- | --- |
| Loading | 58, 7, 1, 33 | 0.8 | The writers, of which decoding took 12.6 cores |
| The first 48 s | 34, 6, 2, 59 | 4.9: scans 1.5, layouts 1.4, I/O threads 0.9 and compilers 0.4 | Layouts. On average 1.9 of its threads waited for a core. |
| Timed | 19, 5, 3, 75 | 1.7: I/O threads 0.7, layouts 0.4 and scans 0.1 | Timers |

The slowest 1% had more work: `publishers`, which reads raw rows, had a p99 of 10.7 ms, the top list of all advertisers 6.3, and `places` 4.1. The other five had 1.9 to 2.3.

**On quiet cores, only the first ten seconds miss a goal.** So the cold store comes first on one machine, and the other hard cases need short cores, a fault or many machines to show.

The same build ran the standard load alternately with 0.6.0, on 32 EPYC cores whose host was busy (`--history-rows 20000 --warmup 25 --duration 35 --seed 701`). The fixes cost nothing that shows beside the host's share.

| Three runs of each | 0.6.0, `7480e6cc` | `9ac6101b` |
| --- | --- | --- |
| Seconds that the CPUs waited for their host | 413, 165, 149 | 225, 21, 965 |
| p99, ms | 11.9, 6.0, 11.5 | 8.5, 5.1, 16.0 |
| p99 of the warm-up, ms | 2,464, 28, 20 | 50, 10, 3,128 |
| The cluster's cores | 8.2, 6.7, 6.2 | 7.4, 5.6, 7.0 |

### The questions for machines

Ten times the standard load does not fit on 32 cores, and one machine cannot lose a zone's cores, disks and links together. No run on machines has lasted ten minutes. So:

1. What runs out first when today's code carries 3,000,000 events and 15,000 queries a second for ten minutes, as the live hour grows to two billion rows?
2. What do clients see when one zone of three is cut off at that load?
3. Do the changes that follow cure it, on one set of machines?

The cluster is that of the last such run, with larger routers, so that two zones can carry the queries. It gets more brokers and storage servers, whose disks must hold ten minutes.

The second run left a fourth question: are the refusals after a zone's loss only a want of cores, so that half as many stores again end them?
It is still open: the time for that run went to repeating a spoiled one.

## Ten minutes at the target

[The manual](../docs/operations/scale.md) has the machines, the command, and the results of `6e84ce19` and 0.6.0, one run each. Hosts withheld 1 to 2% of the stores' cores. `6e84ce19` still had [the backlog's pace](backlogs-give-way.md#the-pace-was-removed).
We held 264 cores for 28 minutes, and then 274 to 322 for an hour: about 390 core-hours, of which the two runs that count took about 130.

### How long, and the limit

| Phase, at `6e84ce19` | Took | 0.6.0 | Limit | How the limit is counted |
| --- | --- | --- | --- | --- |
| A query, before the loss | 4.8 ms, and the slowest 1% 14 to 28 ms in 13 windows of 17 | 9 windows under 50 ms | 2.1 ms | Two round trips, and 0.1 ms of work |
| An event, until visible | 280 ms, and the slowest 1% about 450 | | 4 ms | The rest is timers. |
| A commit, after its gathering | 220/260/260 ms | | 50 ms | 10 MB at 300 MB a second, and a small PUT |
| Compacting the live hour at about 0.4, 0.65 and 0.95 billion rows | 22, 25 and 34 s | 19, 29 and 40 | 5, 8 and 11 s | The jobs' measured 3.5 million rows a CPU second, on the workers' 24 cores |
| The same after the loss, at 1.3 and 1.6 to 1.9 billion | 55, 84 and 100 s | 74, 165 and 212 | 23 to 34 s | The same on 16 cores |
| A zone that was cut off | Answers were partial for 3.2 s, and marked lagging for about 10. | Partial for 1.6 s | 2 s | The writers' lease |

### What the machines did

Each cell has the percent of cores that were computing, sending, and idle. Disk waits and the hosts took at most 4. In the last two rows a third of the cores were in the lost zone, and are counted as idle.

| Phase | Writers | Stores | Workers | Routers | They waited for |
| --- | --- | --- | --- | --- | --- |
| The first 38 s | 20, 8, 71 | 29, 15, 55 | 16, 8, 76 | 18, 16, 61 | Two stores, which had 7 to 11 scans running at a time while the others had about one |
| Calm | 13, 7, 80 | 25, 9, 65 | 19, 9, 71 | 14, 16, 66 | Timers. A query spent 2.8 ms in its router. |
| A compaction of 0.95 billion rows | 13, 7, 79 | 33, 17, 48 | 57, 23, 17 | 14, 16, 67 | The workers' cores. On the stores 19 threads waited for a core, and the mean query took 17 ms. |
| After the loss | 12, 6, 80 | 28, 11, 60 | 35, 15, 48 | 13, 13, 72 | The stores' cores, for which 23 threads waited |
| Its worst 30 s | 13, 6, 80 | 32, 16, 51 | 38, 17, 43 | 13, 13, 73 | The same, with 48 threads. Two stores or more wrote 220 MB a second. |

When calm, Varve took 38 cores: stores 25.3, writers 4.8, routers 4.1 and workers 4.0. Of the stores' cores, I/O threads with their short scans took 11.6, other scans 4.5, collections 2.4, sorting 2.1, layouts 1.2 and loading 1.1.

### Why the last were last

| The last | Why |
| --- | --- |
| The refusals of the first 40 s | More work. The table went to 8 groups after 3 s and to 16 after 45. Meanwhile stores took in about three times the usual fresh rows, and the hottest key's two were full. 0.6.0 stayed at 8 groups until the zone was lost, and refused a quarter as many. So [the new choice of width](one-width-for-a-load.md) settled the table, but not in one step, and it made the start worse. |
| The slow windows before the loss | Three of the four came with the end of a compaction, when stores load and derive a whole hour again. The fourth, which had the refusals, came 25 s after the last widening and was not traced. |
| The refusals after the loss | More work. A shard that lost a copy has all its queries on the other, so two stores ran 5 to 8 scans at a time and the rest 1 to 4. No shard was moved in the four minutes. Five refusals in six came from the routers' brake. |

### What stands in the way

1. **Rewriting the live hour costs more as it grows.** Stores fetched about 100 bytes an event between compactions, and 300 to 500 during them. No merge policy reaches 80 beside that. The bench compacts seven times as often as the real job does.
2. **A query costs the stores 1.1 ms,** eleven times its roofline, since it reads 30 to 70 files. [Fewer rewrites](fewer-rewrites.md) trade bytes for more of those, and [the profile is flat](young-sources.md).
3. **Load is not spread again after a zone's loss,** so the busiest store decides, at about twice the mean.
4. **Widening doubles the intake at the worst moment.**

### What the rig got wrong

- **SeaweedFS keeps only seven volumes writable,** often several on one server. Once our first volumes were full, commits waited for seconds and rows showed up to 65 s late. That spoiled the first run, of `1ac8dda1` with six writers, and probably explains [the hot server of earlier runs](lanes-on-machines.md#what-the-rig-got-wrong).
  Its 9.0 million answers were right all the same. The later runs had ten large volumes on each server from the start.
- A volume server ran out of memory twice while we had it vacuum, which spoiled another start. The later runs never vacuumed, and wrote 14 and 17 GB to each server.
- In that start, slow answers made the generator use up its ports, and it then spent all its time in `connect`. The later runs had a wider range of ports.
- The first run's [checker filled its heap](checking-answers-as-they-come.md#on-a-machine-of-the-cluster). In the later runs the checker's threads also had Linux's idle policy, so that they did not delay queries.
- One run's generator was still writing its report when the next cluster began at the same addresses, and it then stopped that cluster's stream. 0.6.0 seemed to have a p99 of 12.5 ms and no refusal, until we saw that it had no events.

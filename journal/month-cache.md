# Why a month did not fit, and what its cache keeps now

**Problem.** With [stored rollups](stored-rollups.md) and [range reads](range-reads.md) built, a quarter-size [month](month-benchmark.md) still refused or failed 19% of its queries. Nobody had profiled it.
`month` repeats one hour, which flatters every figure here.

## What the queries need

This is arithmetic, for one copy of the full month. A giant key's segments are cut by time, so a ragged start reads at most one of them raw.

| Queries | Pages that they keep reading |
| --- | --- |
| Charts, campaigns and top lists, from rollups | Under 1 GB |
| `places`: 24 hours' and 6 days' rollups, in the five columns that it reads | About 12 GB |
| Five sliding starts, three minutes ahead for 10,000 keys | About 6 GB |
| The current hour, and its next version while it is rewritten | 4 to 14 GB on each copy |
| `publishers`: four raw columns of 6.4 hours | 41 GB |
| `past-day` from a random millisecond, which is 1.3% of all queries | Never the same |

The benchmark's four disks hold 32 GB. So `past-day` always fetches, and `publishers` (2%) mostly does. **No cache of that size can keep the share of fetching queries under 2%.**
It takes disks of about 20 GB, or a projection for `publishers`, which has about a third as many groups as the table has rows.

## Two loops

- `--saved-hours` keeps the first hour, and copies are committed side by side. A quarter-size load fell from nine minutes to 35 s.
- A trial in one process has one store's scans, cache, layouts and S3 client, the mock of S3, and 16 slots of the quarter-size hour. It has 4 GB of disk, starts empty, and gets that share of 1,500 queries a second,
  with at most 48 open. It has no router and no live rows, and checks no answer. The machine's load was near 100, so trust its counts, and not its times. It is not in the repository.

| The trial, one run each | Seconds 15 to 30: queries that fetch; requests a second | Seconds 75 to 90 | Cores then, with the mock |
| --- | --- | --- | --- |
| Before | 9.3%; 1,064 | 5.7%; 560 | 2.0 |
| Credits, regions, and layouts from partial files | 7.1%; 366 | 4.4%; 283 | 1.1 |
| And fetching ahead for late slots | 4.9%; 367 | 3.4%; 290 | 1.0 |

Each fetched 43 to 61 MB a second. The first three changes were not run apart, but each shows in a query of its own.

## The causes

| Cause | How it showed | Change | Gain |
| --- | --- | --- | --- |
| Layouts needed whole files, and a full cache keeps almost none whole. | A ragged top list searched every key of an hour. | They are derived from open files. A keyed layout waits until its queries have read a file 16 times over, so the largest keys get the memory. | The ragged top list's median, over the aligned one's: 48 times before, 1.5 after. `publishers` on cached pages: 29 ms to 1.3, on a machine whose other queries also became 8 times quicker. |
| A key's `places` lacked five pages in each of 30 files, and 100,000 campaigns took turns to miss. | 25% of them still fetched after 75 s. | The third miss in a MiB fetches all of it. Misses fade with the cache's laps, so a cache that churns reads ahead less. | 2.4% fetched. |
| Fetching ahead began after eight queries, and knew only their slots for a minute. | A log of misses: whole files had none ahead. | A new slot starts a new round. | Ragged `campaigns` that fetched: 11% to 0.4%. |
| Holes were punched and files deleted under the cache's lock. | In a cluster, 80% of the fetching threads' samples waited for it. | Pages leave outside it. | About 5% of the trial's samples still wait. |
| Rollups were promised half of the disk. | Read in the code: 720 hours of `places` fill that, and 24 are read. | One queue, in which rollups earn their place as other pages do. | Not measured |
| Both copies of a slot cached the same pages. A leg that waits for storage counts as load, so queries kept changing sides. | Read in the code | While stores fetch, a slot keeps to one copy until that is 64 legs behind. | Up to twice the cache. Not measured: the trial assumes it. |

The last has a price. When a store is lost, its slots' other copies are cold, and fetch about a disk's worth between them.

## Credits

Three queues became one. Each page has a byte of credit, which a use raises and its segment's turn lowers. A run of pages shares a use's credit, since a miss costs one request however short it is.
Counting uses by the page would have kept the raw columns of middling keys, each of which spares one rare query, in place of rollups' pages that spare many.

`SmallCacheTest` caught three wrong guesses. The first two were mended together.

- A lap that freed little makes trusted pages pay. But probation lasts two laps, so under a scan every other lap freed nothing. Two laps are now judged together.
- Pages that had left were forgotten turn by turn. A closed file takes no turns, so the second of two scans found all its pages "in use". They are now forgotten as the cache turns over.
- Trusting short runs at their first use let a scan of narrow columns flush the cache. Only scans that lack eight files or fewer get that now. It made no difference to the trial's `past-day`, which it was meant for.

## What regions cost

With a cache of a fifth of the pages in use, and queries on a sixteenth of the keys in each page, reading ahead is a loss. The trial's form of `cold` then fetched 31 MB a second in place of 13, with 567 requests in place of 468.
Trusting the extra pages an eighth as long gave 27 MB and 488. But with that and a quicker fading of misses, 20% of the month's `places` fetched again. The month won.

## Clusters

**A cold start on 16 cores,** with the first three changes and copies kept apart, but pages still leaving under the lock. It had a quarter of the rows, 4 GB disks, 1,500 queries and 75,000 events a second, and 45 s of warm-up.
In the next 40 s, 14% were refused or failed, and the cores were full. None of 105,546 answers was wrong. Fetching took 31% of a store's time, scans 22% and deriving 20%. Layouts then began after 4 reads, and now after 16.

**Three eighths of the month on 32 idle cores misses every goal of latency,** with all the changes to the cache. One run of `--history-rows 405000000 --filled 5 --warmup 60 --duration 60 --surge 40 --calm 5`. None of 333,016 answers was wrong.

| Part | Queries | Refused | Failed or timed out | p50, ms |
| --- | --- | --- | --- | --- |
| Warm-up | 88,241 | 2,438 | 21,925 | |
| Timed | 90,080 | 19,697 | 292 | 74 |
| A restart | About 60,000 | 2,653 | 44 | 18 |
| An empty disk | About 60,000 | 6,661 | 2,415 | 17 |

Rows showed 27 s late, and replicas logged 16 times that storage did not answer. Only 23 cores were busy. Stores fetched 441 MB a second, twice what the trial's quarter suggests, and wrote it to the disk that also held the mock's objects, Kafka and the replicas' logs.
That disk is the likely limit, but it was not measured. `--store-dir` would tell. If so, pages on probation should stay in memory, and reach the disk only once they are used again.

**`cold` at full size** on 32 idle cores, one run, before copies were kept apart. The timed part had no failure, but a p99 of 635 ms, and 364 among the queries that fetched nothing. In each burst about a fifth of the last day's queries were refused or timed out.
None of 202,410 answers was wrong. Charts of a month took 42 ms at the median, against 2 in the trial, which suggests that the days had no rollups yet. That was not checked.
A worker built one rollup at a time, though an hour of 2 million rows has work for one thread and waits for three commits. It now builds several, and `cold` waits for its days' rollups. That makes the benchmark easier, so its figures before and after do not compare.

In the trial, a first burst on an empty cache needs 25,000 requests and 5.5 GB for its first five seconds. A link of 10 Gbit/s takes over 4 s for that, so the goal of 2 s needs a smaller layout of those rows.

## What lost

**Freeing memory by the page** (the commit "Try freeing only the pages of memory that are not in use"). In the trial's form of `cold`, a burst of old weeks makes a store reload 1.6 GB of pages a second, since every file is busy and memory holds a ninth of the disk.
Sparing the pages that came back after an eviction cut that to 1.4 GB, but the process took 8.8 cores in place of 5.1. Each freed range interrupts every core.
That run also repeated more requests, but the profile put 22% in `madvise`, against 7% before. Memory that is reused without unmapping would need a table between readers and pages.

**Calling a large empty disk warm early.** Routers prefer a warm copy, and a cold one still answers when it is the only one. While a store loads terabytes, its peer that has them all is the better choice. Left as it was.

## Repeating slow requests

A ragged `past-day` waits for three rounds in two files, and for 23 small files. These times are from a model of that, at a median of 25 ms and a p99 of 200 for each request.

| Requests that are sent again | None | The slowest tenth | **Quarter** | Half |
| --- | --- | --- | --- | --- |
| Median; p99, in ms | 213; 603 | 174; 314 | 152; 272 | 130; 243 |

Small files used to be downloaded without a repeat.

## Still there

Layouts, summaries, tail rollups and stored rollups all remain. The profile showed why: summaries serve the sliding starts on all keys, and files' rollups serve the large keys of queries without a projection. Stored rollups do neither.
An open segment's heap is still in no budget.

# What a cache owes to queries, long scans and its disk

**Problem.** After [scans were admitted once](admit-once.md) and [fetched without threads](fetching-without-threads.md), `cold` showed no gain on 32 cores, and `month` had not been run there.
The first runs of `23ce6fd9` there refused most queries on the last day in each burst. `month` lost queries in every part, and showed rows 20 s late. In both the cores were partly idle.

## What a cold query needs

These are for one old week of raw rows, in 168 files.

| | At best | Today, estimated from a store's counters and profile |
| --- | --- | --- |
| Requests | 336, in two rounds | About 500 in three, and a quarter are sent twice |
| Bytes | 39 KB of rows, in 5.5 MB of pages | 16 MB are read, most of them dictionaries and directories |
| CPU | 50 µs a request, or 17 ms | 0.4 ms a request, or 200 ms |

Two stores have places for about 10,000 requests a second, so they can serve 20 to 30 of a burst's 300 old weeks a second. No cache of this size changes that.
So until their rows are rolled up, old weeks must be refused, and all that matters is what they cost other queries.

## Causes

| Cause | How it showed | Change |
| --- | --- | --- |
| **Old weeks earned credit from each other.** Their pages are each read about once a second, as often as the last day's rarer pages. No count of uses can tell the two apart. | In a burst, 15% of the other answers fetched. | A scan of over 96 partial files that lacks over 8 is *long*. Its uses buy at most 4 turns, and it widens no request. Pages with more are *proven*, and pay only when the cache turns over or they take three quarters of it. |
| **Long scans filled the room for waves.** A query that lacked 24 files then got one a wave. | Read in the code. A test shows it. | Queries have a room of their own, and pass long scans that wait for eviction. |
| **One thread evicted, and waited for the disk.** With `discard` and no journal, ext4 trims each hole before the call returns. | Samples of threads' states had it in `submit_bio_wait` for 2 to 4 s, while 60 to 256 scans waited to fetch. | Sixteen files lose their pages at once. |
| **A store filled its disk with whatever came first.** In `month` that was 47 GB, mostly of old hours, and the working set was 12 GB. | The disk wrote 509 MB a second, and the machine spent 33% of its time waiting for it. Kafka, the replicas and the mock share that disk. **That is the likely cause of the late rows.** | A store that cannot hold everything loads only the newest rows and rollups. |
| A full cache skipped a rewrite's staged files, and loaded them while its commit waited. | Read in the code | It loads them as they are staged. |
| A scan that waited for a place lost the pages that it had planned with. | 150 blocking fetches a second | Beyond 32 missing files, it leaves the others to its waves. |
| Threads waited for their wave's lock, and each range was signed. | Earlier profiles | One thread plans for a wave, and others leave it their steps. A range is no part of a signature, so one serves an object for 10 s. |

A count of uses was the wrong measure because a query needs *all* its pages. Keeping half of an old week spares no wait.

## Figures

Every figure is from **one run**, and no answer was wrong in any.

### `cold`

```bash
bin/varve bench --variant cold --writers 8 --history-rows 400000 --warmup 30 --duration 15 --surge 8 --calm 6 --seed 11
```

That ran on 32 quiet cores. A cell gives three bursts, which ended before any chosen rollup was built.

| | `23ce6fd9` | `0dca932d` |
| --- | --- | --- |
| Refused in the timed part; the p99 of cached answers, ms | 1,548; 6,383 | 0; 8.5 |
| Refused in a burst, other than old weeks | About 8,300, 6,300, 6,600 | **0, 0, 0** |
| The p99 of cached answers in a burst, ms | 2,707, 1,481, 3,266 | 44, **935**, 171 |
| Old weeks refused, of 2,400 | 2,264, 1,986, 1,531 | 2,121, 2,256, 1,979 |
| Refused in the warm-up | 3,778 | 1,396 |

So no query on the last day is lost, but their p99 misses its goal of 50 ms, and fewer old weeks are served. The 935 ms were not traced. Workers begin on the chosen rollups about then, on the same cores and disk.

The steps were separated only on 8 cores of a machine whose load was about 65, with one store, 360 hours of 150,000 rows, and 400 queries a second. Kept rows were committed between the second burst and the third.

| Build | Last day: refused | Its p99, ms | Others refused |
| --- | --- | --- | --- |
| Frames alone | 104, 692, 0 | 745, 1,800, 1,127 | 239, 221, 338 |
| And long scans apart, a room for queries, one planner, shared signatures | 0, 0, 0 | 299, 133, 239 | 692, 755, **0** |

Those four were not timed apart, and nor were the parallel eviction and the limit of 32 files.

Denser hours get a projection in place of kept rows, and **it is not shown that their old weeks are all served then.** The one run that was to show it had half a core for its store, beside the whole test suite, and refused most queries of every kind.
Run `cold` with `--history-rows 400000 --calm 90` on quiet cores.

### `month`

A full month's disks take 250 GB, which the machine lacks. This is a fifth, on 32 quiet cores, where four stores, Kafka, the replicas and the mock share one disk that writes about 640 MB a second.

```bash
bin/varve bench --variant month --history-rows 216000000 --filled 3 --warmup 50 --duration 30 --surge 25 --calm 4 --seed 11
```

| | `23ce6fd9` | `0dca932d` |
| --- | --- | --- |
| Events a second; visible, p99 | 131,575; 20 s | 299,965; 0.9 s |
| Timed: refused, timed out, of 45,000 | 2,590, 87 | 870, 0 |
| Timed: the p99 of cached and of fetching answers, ms | 4,754 and 9,603 | 2,405 and 2,477 |
| Refused through a restart | About 1,500 | 0 |
| Refused through an empty disk | About 12,950 | 921 |
| Refused in the warm-up, of 75,000 | 35,000 | 30,600 |

**It still misses its goals.** What stands in the way:

- The stores' disks still held 47 GB after the load, since the newest rows and rollups of a fifth about fill them. Writing that takes the disk 70 s, and the losses lasted about as long.
  Whole files are four to five times what queries read of them, counting both copies. Loading only the columns that queries use would cure that, but a store knows none before its first query.
- In the timed part queries still fetched 384 MB a second, as they filled a working set of 14.5 GB, and the cores were short too. Deriving layouts took 1.5 of the stores' 11.5 cores.
- Every fetched page is written to the disk before its query reads it. If pages stayed in memory until their second use, a slow disk would slow no query. The pool would then need pins.

### `thin`

Both runs had 12,000 rows an hour, on 8 cores of a machine whose load was about 125, with 100 s of warm-up and 40 s timed.

| Room for queries' waves | Refused or failed, of 20,000 | p50, p99 ms | Stores' ms a query |
| --- | --- | --- | --- |
| An eighth of the cache, or 5.7 MB | 760 | 87, a timeout | 4.2 |
| A third of a small cache | 0 | 17, 227 | 4.3 |

A wave holds its room for about 150 ms, so 5.7 MB allow a store 38 MB a second, and it needs 45. Once the room is full each scan gets one file a wave, which makes it worse.
Both runs refuse a quarter or more of their warm-up, until the rows are kept by key.

## Wrong guesses

- **That the page pool was the cause.** It was half of the CPU, but [frames](page-frames.md) alone left the last day refused.
- **That a rollup's age could be counted from the table's newest bucket.** While history is being loaded, every hour is the newest for a moment, so stores loaded all of them. It is counted from the clock.
  A table that ends long ago and does not fit therefore gets nothing loaded ahead.
- **That bytes alone could bound the rollups that are loaded ahead.** The small layers of 720 hours each fitted their quarter, and together filled the cache. Now no more than 36 spans of each length are.
- **That days took 85 s to roll up because merging is slow.** A day waits for 60 s of quiet first. Merging is about 55% of the build's CPU: it groups its result again for each half of its heap,
  and starts again on half of the keys when that overflows. Grouping slices of keys once each and joining them would about halve that, by reasoning. It was not built.

## Bad and hung replies

A file now counts as missing or damaged only after three reads in a row say so. A file that is known to be damaged gets one.

After an outage, a query could join a request whose last try had up to 16 s left. Sending every overdue read again each second would hold thousands of threads in the SDK during the outage.
So one overdue read a second probes storage, and the others are sent again once a later request has been answered. That does not cover the download of a whole large file.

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
| **A store filled its disk with whatever came first.** In `month` that was 47 GB of old hours, and the working set was 12 GB of others. | The disk wrote 509 MB a second, and the machine spent 33% of its time waiting for it. Kafka, the replicas and the mock share that disk. **That is why rows showed late.** | A store that cannot hold everything loads only the newest rows and rollups. |
| A full cache skipped a rewrite's staged files, and loaded them while its commit waited. | Read in the code | It loads them as they are staged. |
| A scan that waited for a place lost the pages that it had planned with. | 150 blocking fetches a second | Beyond 32 missing files, it leaves the others to its waves. |
| Threads waited for their wave's lock, and each range was signed. | Earlier profiles | One thread plans for a wave, and others leave it their steps. A range is no part of a signature, so one serves an object for 10 s. |

A count of uses was the wrong measure because a query needs *all* its pages. Keeping half of an old week spares no wait.

## Figures

FIGURES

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

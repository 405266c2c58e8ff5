# Reading segments by the page

**Problem.** A store [fetched and evicted whole files](store-cache.md). One key's uncached month was 24,000 files and 360 GB, of which a dashboard needs a few megabytes.
A file could only be checked whole, and short queries failed behind long scans ([N460](bugs/N460.md)).

**The trial** behind most figures here is one slot of a real hour: 156 keys in 14 segments of up to 18 MB. A stand-in for storage serves it as 720 hours, with a median of 25 ms and a p99 of 200 ms.
The cache, the disk and the scans are real, and run in one process on four cores of an overloaded machine. There is no router, gate or S3 client, and the trial does not check answers, which `RangeReadsTest` does.
Trust its counts more than its times.

## The format

Version 2 puts a checksum for each 16 KiB after the table of contents, under that table's own checksum, which the commit already records. It costs 0.02%.

| Choice | Why |
| --- | --- |
| The key range is one of hashed *cells*, and not of values. | Merges cut by cell, so each file's values span nearly all keys. The month reads 720 files of the slot's 10,080. |
| The summary holds the tail's size. | A guess costs bytes or a second round trip. Zero marks version 1. |
| The trailer repeats the version. | Otherwise each opening would fetch the first page too. |
| All page tables lie beside the key directory. | Their requests can be joined. |
| Row groups, with all columns of some rows together | Rejected by reasoning. A key would take one request, but columns that nobody reads, about half of the bytes, would be fetched and cached too. |

The tail first took the rollups within 32 KiB of the contents. That was a wrong guess: the month took 32.5 MB. With 8 KiB it takes 8.9 MB.

## Finding the pages

| Option | Verdict |
| --- | --- |
| Each read blocks on its page. | Kept as the fallback, so a mistake elsewhere costs only time. Alone, a month would be 720 round trips in a row. |
| A dry run that throws at the first missing page | Rejected on reading. It finds one page a round, and filters keep state that an exception would leave half changed. |
| **Blocks name the pages that a read will need, as far as the local ones tell.** | Built (`PageFinder`). It takes three rounds: the tail, the directory and page tables, and the rows. |

The finder mirrors the reader, and the two could drift apart. So a test asks random queries of an empty store, and fails if one read falls back. None did in 3,000.
A search for a time used to probe all over its key's rows, and now narrows by the zones' bounds first.

The finder runs for each file that is not whole. A small cached read then takes 1.3 to 1.6 µs a file, against 0.2 to 0.4. Whole files skip it.

## Uncached queries

| One key of median size | Requests | MB | Time, ms | With the slowest tenth sent again: requests, MB | Time, ms |
| --- | --- | --- | --- | --- | --- |
| Spend in a month | 720 | 8.9 | 546, 450, 412 | 814, 10.0 | 377, 427, 393 |
| A campaign's countries in a week | | | | 991, 26.6 | 332, 384, 543 |
| Top publishers in a week, from raw rows | | | | 1,051, 88.6 | 714, 706, 590 |
| Any key, from a millisecond in one hour | 6.4 | 0.26 | p50 153, p99 505 | 7.0, 0.28 | p50 144 and 139, p99 320 and 284 |

The month is that small only because a rollup answers it. Its raw spend alone is about 45 MB.

## Sizes and policies

The cache is 1 GiB, for 137 GB of segments. Keys are drawn by their size. The usual queries read the last 8 hours raw, a week or a month of rollups, or a ragged start. Bursts read old weeks of evenly drawn keys.
Each row is one run of the same 1,500 queries, after 750 to warm up, and changes one thing. These runs fetch the pages but do not read the rows.

| Variant | Requests a query | MB a query | Usual queries that fetch |
| --- | --- | --- | --- |
| **Pages of 16 KiB, gaps of 64 KiB bridged, probation** | 52.7 | 4.8 | 38% |
| No gap bridged | 65.6 | 4.0 | 38% |
| Gaps of 256 KiB | 49.6 | 5.3 | 38% |
| Fetching blocks of 64 KiB | 52.3 | 6.9 | 38% |
| Fetching blocks of 256 KiB | 45.4 | 13.1 | 37% |
| A clock, without probation | 69.4 | 4.8 | 40% |
| First in, first out | 107.5 | 6.4 | 53% |

Larger blocks buy few requests with many bytes. The policy matters more than any size. The disk held 886 to 898 MiB, and a restart opened 10,079 partial files in 1.0 s with no request.

Caffeine was rejected by reasoning: a store has up to 100 million pages, and an entry for each would fill the heap. Here a page has a byte and a few bits, and files take the turns.
Each segment is one sparse file, so an erasure still deletes a file, and a whole copy is what it was before. One large file of slots would have needed an index that survives crashes.

## Turns

Scans that lack over 32 files wait for places of their own, and requests are shared equally among sizes of scan. Shortest first would have starved long scans for good.
A commit used to load all its files, so a day's backfill would have turned a small cache over. One that does not fit is now left to queries.

Fetching ahead of sliding windows has a test, but its gain was not measured by itself.

## A real cluster misses its goals

`bin/varve bench --variant cold --history-rows 100000 --events 5000 --writers 2 --partitions 4 --meta 1 --routers 1 --workers 1 --warmup 60 --duration 40 --surge 10 --calm 10 --seed 11`,
with `--queries` and `--set` as below. These are single runs of the new code only. The whole cluster had four cores, which it shared, on a machine with a load of about 100. No answer was wrong.

| Run | Timed: p50, p99 in ms | Failed or refused | In the bursts: the last day's p99 | The last day failed | Others failed |
| --- | --- | --- | --- | --- | --- |
| 100 queries a second. Each store has 187 MB of disk and 21 of pages. No stored rollups yet. | 109, a timeout | 326 of 3,961 | 5.6 to 9.6 s | 471 | 801 |
| 100 a second, 320 and 35 MB, stored rollups | 47, 5,354 | 7 of 3,958 | 6.2 to 6.9 s | 0 | 569 |
| The same at 25 a second | 15, 316 | 0 of 959 | 0.5 to 1.2 s | 0 | 17 |

In the second run, `du` found 300 to 313 MB on each store. Its p99 was still falling when the bursts began, to about 0.3 s. The stores took 2.4 to 2.9 cores, which is about all that they could get.
They were not profiled, so it is not known how much of the last day's delay is a lack of cores, and how much is queueing behind the old weeks.

At full size the bursts cannot be served from S3 in this layout. They are 300 queries a second on 168 files, with at least two requests each if nothing is cached, and a store's 192 places allow about 5,000 a second.

## Left to do

The policy and the sizes of requests [have since changed](month-cache.md).

- Memory is still freed a file at a time, so a month's query in a small memory reads its pages from the disk again and again.
- Dictionaries are fetched whole, which is dear for a column of unique strings.
- An open segment takes some kilobytes of heap that no budget counts, and only the disk bounds their number.
- A store with a large empty disk still counts as warm only once that is full.

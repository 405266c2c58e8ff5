# Testing kept rows and range reads from outside

Two things were new: rollups that [keep the rows of thin hours](thin-hours.md), and [range reads on Netty](fetching-without-threads.md) with eviction in the background.
Someone who wrote neither tried them on real processes, on a crowded machine. So the times below say little, and the counts are what matters.

## Rollups against DuckDB

Three stores had 12 MB of cache each, for about 190 MB of objects. Four tables had 40 days of hourly buckets, with 250 to 1,200 rows in each, and Zipf keys.
One had two `clusterBy` columns, one was unique with a text key, and one had a declared projection.
Generated queries had 13 forms: raw rows, first and last rows, top lists, totals, charts in five zones, distinct counts and theta sketches, with nulls, lists of keys and windows that end at any millisecond.
After most steps, `EXPLAIN` showed what one key's history read: 960 files at first, 2 once the rows were kept, and more for each hole or late segment.

| Step | Kept rows were read through it |
| --- | --- |
| A replace of an hour, late rows, repeats in a unique table, `UPDATE` (also of the key), `DELETE`, compaction, and undos | Yes, beside holes |
| Tenants, a renamed table, new days, and an added, a renamed or a widened column | Yes |
| An emptied hour, retention, the undo of either, a dropped column, and another `clusterBy` and back | After a rebuild |
| A named snapshot | Its answers were checked, but not what it read. |
| 69 corrections beside the queries, with 7 kills of stores and 4 of the worker | Partly: 17 to 441 files |
| Every node killed, the log deleted, and a restore | Yes |
| A chosen projection with its own key, through a replace and an `UPDATE` | The projection was read. |

About 8,900 answers were compared, and none was wrong. After each of three final erasures, `grep` found the text in no object, cache or log, and it had found it before.
In one of them, a replace had already hidden the text, so the erasure matched no row.

## What it found

**A deadlock ([N2660](bugs/N2660-waves-deadlock.md)).** With nine clients, queries on one key took 30 or 60 s now and then, and some were refused.
The first guess was a cache that thrashed on a busy machine, and stack dumps seemed to agree, since they were taken just after a stall had ended.
What settled it was reading each store's counters once a second: one store fetched nothing for 15 s, with 13 scans placed and 4 waiting.

| Option | Verdict |
| --- | --- |
| Keep a scan in its class until its wave ends | A long scan would share the cores as a brief one does. |
| Give the wave up while it waits | It would fetch the pages again, and its lanes are in the middle of them. |
| Let it change class, but not wait until its wave ends | Chosen. It can still be refused, and it waits before its next wave. |

Before the fix, 11 of 30 rounds of queries had an answer that took over 30 s. After it none of 34 did, and the slowest took 8 s.

**Starvation ([N2661](bugs/N2661-turns-rounded-away.md)).** The first test for the deadlock passed without the fix, because its brief scans never got the room at all. That was a second bug.

## Range reads behind a proxy

One store with 8 MB of cache read 192 segments from SeaweedFS, through a proxy that spoiled range reads. It served about 120,000 of them. No answer was wrong.

| Fault, and its share of the reads | Queries |
| --- | --- |
| `SlowDown`, 30% | 16 of 16 answered |
| No reply, half a reply or a byte at a time, 5% | 16 of 16 |
| Resets and cuts 2%, closed connections 2% | 12 of 12 |
| Resets and cuts 20%, closed connections 20% | 10 of 16. The others got 503. |
| Noise or 500, 10% | 15 of 16, and one timeout |
| Extra bytes, repeated replies, short ranges, changed bytes or a false 404, 1% to 16% | Nearly all failed, most as `DAMAGED`. The store recovered by itself. |
| Every read hangs, or is throttled | 504 at the query's timeout |
| A full disk | 503, and the status names it. All are answered once there is room. |

Connections peaked at 86, and were all closed within two idle minutes. Threads went back from 174 to 115, and memory stayed level. The cache stayed within its size. TLS was not tried.

## Leads

- A single spoiled reply fails its query as `DAMAGED`, and a store drops a rollup whose file it takes for damaged. A second request would tell a bad reply from a bad object.
- After storage has hung, a query that joins an earlier request can still fail for up to 16 s, when that request's last try ends.
- `key IS NULL` reads no kept rows. Each of three stores read the whole table.
- A stack dump showed `StoredDictionary.longest` walking a large dictionary for a query on a few keys. Its cost was not measured.

## The changed tests

`HedgedReadsTest` is as strict as before. It failed six times of six for each of two broken readers: one whose second failure counts, and one that loses a failure's code.
`SegmentCacheTest` changed no check. It only gives the cache a reader that runs on the test's loop.

# Stored rollups

## The problem

Dashboards need under 1% of a table's bytes, and those lay spread through every segment. A real day is 424 GB. Its projections take 74 MB by minute and 37 MB by campaign,
and the one by country and device takes 6,790 MB by hour but 619 MB by day. In a small model, one key's uncached month fetched 6.1 GB to use 31 MB.
Range reads cut the bytes, but not the requests: there is one for every segment. Summaries in memory need all their files loaded together, and are lost at a restart.

## What a rollup covers

| Option | Verdict |
| --- | --- |
| A list of origins, passed on by merges | Rejected in a model. Once two stripes' inputs merge, one stripe's rollup stands for both, and the coverage sum still matches. |
| A position: the entries through a cut | Chosen. It is one number, and merges already keep to cuts. Late rows stay in runs of their own until a rebuild moves the cut. |

The model had the router choose rollups for split slots. Instead each store computes the same choice from the query and the timeline, so requests carry nothing new.
That has a price: nothing inside a file may decide the choice. A projection in a segment is passed over when a sum is NaN, so here the builder leaves such a layer out.

## What survives a new version

The first rule was that every new version ends the rollups over it. Two exceptions were worth their code.

- **A compaction** gives its output the lock's commit, so covered rows would look late. The rollup records a higher cut for that bucket. If the compaction also took in late rows,
  they can no longer be told apart, and the rollup ends. Staging each side apart would keep it, and was not built.
- **An edit of one key** ended a day's rollups for all keys, and the rebuild would read 424 GB. Now only the slots of the changed segments go stale. An object must go whole, or an erased row would
  stay in a pack beside a file that is still used. So files without the key, which every edit ends, are packed apart. A small covered segment with rows of every slot still makes all of them stale.

The first version of stale slots let each request judge by its own slots. Reading the code again showed the fault: one request could then read a day's layer with the key, and another the hours' layers without it,
whose files hold other slots' rows. Requests now go by the query's slots.

A store's tail was the other trap. A scan reads all of it, so a small append that a rollup covers counted twice unless it moves to its file. The simulation finds that within ten seeds when the move is patched out.

## The file

A rollup's groups are the raw rows of an ordinary segment, read through a view that renumbers the columns. So checksums, packs, range reads, `verify` and the reaper needed no new format.
The interleaved layout of projections would save a few cache misses a file, and was not tried.

## Which grains

Keeping every grain at every level would store the largest projection by hour three times. So each level holds each projection once, over its whole span, and only those finer than an hour are also kept
by quarter hour, hour and day.

A wrong guess: if an hour's layer did not shrink, the day's was skipped to spare its raw rows. The first test showed a chart reading segments, because minutes of thin hours do not shrink while their quarter hours do.
Only days and months now speak for longer spans, and a large layer is given up after its first files.

## Figures

One run on 4 cores of a busy machine, with one store and a directory as storage. The table had 72 hours of 1.6 million rows, in 84 segments and 1,112 MB, and three projections like the benchmark's.
It had only 40 advertisers, so that keys were dense. Queries were by hour, by day in three zones, by campaign, by place and by advertiser, over 25 to 72 hours. All windows began on the hour.
Each row is three batches of 600 new queries, one at a time, from an empty disk. All 7,200 answers matched DuckDB's.

| Cache | Rollups | Requests a query | KB fetched a query | Segments read a query | Scan ms a query | Layouts |
| --- | --- | --- | --- | --- | --- | --- |
| 1% | None | 9.5, 6.7, 7.0 | 230, 171, 188 | 32, 26, 22 | 7.6, 2.7, 3.2 | 0 |
| 1% | Stored | 1.8, 0.8, 0.9 | 37, 17, 17 | 0, 0, 0 | 3.7, 1.5, 1.1 | 0 |
| All | None | 0 | 0 | 17, 5, 0 | 3.1, 0.98, 0.68 | 32 MB |
| All | Stored | 0 | 0 | 0, 0, 0 | 1.9, 0.80, 0.66 | 0 |

The 76 rollups took 37 MB and 5.3 core-seconds. That is three times the small cache, which is why it still fetched. An hour here is about one segment, where a real one is over a thousand.
With everything cached, rollups cost what warm summaries do. A query on a named snapshot took 76 ms at the median, since each one still sends its view.

One small standard run, with 720 hours of 30,000 rows, streams and replaces, checked 37,255 answers and found none wrong. Tests shared its four cores, and it had no baseline, so its times say little.
One query timed out in its warm-up. One compaction took 11 s where later ones took under 2, probably because the first builds shared its threads.

## Testing

With answers as the only check, the simulation missed three of nine deliberate breaks in 500 seeds, and found others only at seeds 149 to 286. Builds took no time, and replaces ended most rollups before a grouped query came.
It now compares each rollup's covered rows, slot by slot, after every log entry, slows a third of the workers' builds, and asks a question whenever a rollup appears. Eight breaks then fell within 14 seeds.
The ninth, in which each store chooses by its own cache, is left to `StoredRollupsTest`, whose legs go to stores with different caches.

Seeded runs use quiet times of 0.1 to 2 s. Those first applied to the scripted races and overloads too, which also shifted their random draws, and five of them failed, one of which had failed before.
One had a lag of 14 s. Scripts now run at the product's pace, with their draws as they were. Which of the two changes caused those failures was not established.

## What was not removed

The aim was to end with fewer mechanisms, and there is one more. Layouts now leave out every bucket that a stored rollup answers, and a layout that lasts becomes a stored projection, so summaries of history go unused.
Their code stays, since the same summaries serve the hours that are still changing, thin hours, and the first ten minutes of a new query. Projections in segments are what an hour's rollup is made from.
Summaries across buckets, and the result cache's runs, are the candidates for removal. That needs the headline run before and after.

## Left for a projection's own key

A file's summary names the column and the slots by which it is placed, and readers already share layers by that. Files without the table's key are now given to one arbitrary slot each, and never merge across groups of slots. [Queries without the key](queries-without-the-key.md) builds on that.

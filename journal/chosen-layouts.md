# Layouts that a store chooses

Unless a figure says otherwise, it is processor time from `DensityBenchmark` on one thread of a 32-core virtual machine that other work kept at
a load of 30 to 130. The same code differed by up to 60% between runs, so only large ratios mean anything. The data has 100,000 rows a second for
62 minutes (a third of the real rate, 370 million rows) and 720 older hours of 100,000 rows.

## The problem

With the last hour at its real density, the release had a p99 of 242 ms. At a tenth of that density, a profile of its store showed no one hot spot.
The top line, 15%, was the check after a page read, which is where the wait for a cache miss lands. So the cost was the number of places read:

| Query | What it read | Roofline, in rows |
| --- | --- | --- |
| One key by day, 30 days | A row or two from each of 720 files | 31 |
| Top 20 of all keys from a ragged start | Up to a minute of raw rows, in 10,000 places in each run | 80,000 |
| One key's publishers in one country | All of the key's raw rows | Those of that country |

## Options

| Option | Verdict |
| --- | --- |
| Workers write more rollups into segments | Reasoned. It needs a new format and a rewrite of history for each new query shape, costs stored bytes, and a file cannot span buckets. |
| More cache tiers (the release: slivers, 4-second steps) | Built earlier. A cache helps the second ask, and the p99 is made of first asks: a new minute, a new version, a rare key. Slivers and steps are deleted. |
| Carry rollups across merges, since those keep the rows | Reasoned. It would save most deriving, but stores do not know a merge's inputs, and a wrong guess is a wrong answer. |
| Derive in the store, keyed by immutable files | Built. Nothing is invalidated: a summary counts for a bucket only while every file that it was made from is in the query's image. |

A layout is named by what a query needs (sought columns, other dimensions, measures), not by its text, so by-minute, by-hour and by-day share one.

## What each step gained

| Step | Figure |
| --- | --- |
| Rollups of single files, a time index, summaries | The mix costs 4,350 µs in its first second, with cold code and pages and no layout, and 259 µs once they exist. |
| Details just ahead of a sliding window | Top 20 of all keys: 3,343 to 988 µs, and its p99 11.1 to 2.1 ms |
| The result cache, on top of layouts (two processes at once) | The mix 280 to 228 µs; publishers 2,835 to 1,518. So its tier for single files stays. |
| Summaries merged in order, and raw rows rolled up as segments are | All deriving for the mix: 83 to 61 s, in runs half an hour apart. Less than hoped: see below. |

Rollups by the second were not enough for the ragged top 20. The last fraction of a second still lies in 8,500 places, and each costs six
misses (a page entry and the data, for three columns), about 700 ns. Overlapping those misses helped little. Only putting the rows together did, and doing
that *ahead* of the window is what slivers lacked.

A rollup of (key, country, device, publisher) shrinks only for large keys, and only they are slow to read raw. So a rollup may hold just the keys with some
number of rows in that file. The number is learned: it rises fourfold whenever a rollup fails to shrink to a third.

## How far from the roofline

[The manual](part-figures.md#the-query-engine-at-49de1e4) has each query's time. The mix costs 221 µs at a third of the real density, where the roofline at the full density is about 100.

| Query | Rows read | With the best layout, and every hour full | What the rest is |
| --- | --- | --- | --- |
| By minute; by hour; by day | 1,137; 749; 1,394 | 60; 25; 31 | Raw fresh rows. Days are added up from hours or half hours, since no grain follows a zone. About 30 µs is fixed cost, with no line above 11%. |
| Campaigns; places | 1,144; 10,777 | 250; 15,000 | For places, 31 look-ups, as the dense buckets are too large for a summary |
| Top 20 of all keys | 202,000 | 80,000 | Fresh rows, and a second summary for late files |
| Publishers | 286,000, from 7.4 million | 4.2 million by a second sort order | Small keys' raw rows. A fifth of the time is bringing in their pages. |

A dense bucket's late files are summarized apart from its bulk. That costs the top 20 about 40,000 more rows. Without it, each merge of late
rows, about once a minute, would cost the whole bucket's summary for a second or two (reasoned).

`SegmentBytes.enter` and the memory session's check, which an earlier profile blamed, are about 2% of the samples with a profiler that does not wait for safepoints.
The time is in the load beside them. So they were left alone, and the number of loads was cut instead.

## With nothing declared

At 40,000 rows a second, the mix cost 190 µs with the three projections and 281 with none (`-Dbare=true`, side by side). Campaigns read 88,000 raw rows:
a dense bucket's smaller runs are a file for each slot, too small for rollups by the first rule, which looked at rows alone. With files of few, large
keys rolled up as well, the mix cost 168 in a later run, in which the other queries were about 14% quicker too. So the two are now about equal.

## On running clusters

One store, four writers, 1,500 queries a second unless stated, and one run each. No answer was wrong in any.

| Run | Cores | p50 and p99, ms | Remarks |
| --- | --- | --- | --- |
| `full` at 30,000 events a second, the release | 16 reserved | 1.69, 7.5 | Under a profiler |
| The same, first version of layouts | 8 reserved | 0.49, 6.3 | Before details. The top 20 had a p99 of 14.2. |
| `deep` at 2,500 events and 600 queries a second | 24 shared | 1.64, 5.4 | Publishers 7.8. Five replaces. |
| `bare` at 15,000 events and 800 queries a second | 24 shared, at a load of 140 | 2.5, 43.5 | The second mix had 7.9 and 54. Half of the warm-up was refused. It shows only that answers are right. |
| Six stores, 100,000 events and 600 queries a second | 24 shared, at a load of 200 | 71, 1,455 | Likewise. A quarter of the answers were marked partial. |
| `payments`, 40,000 rows an hour | 8 reserved | 3.6, 27.3 | Summaries were still hashed, and still being made when it ended. |
| `plays`, likewise | 8 reserved | 1.7, 11.7 | 6 to 17 in single 5 s. The store used 1.6 cores, deriving included. |

## When to summarize

The first rule let each summary be remade after resting 50 times as long as it took. With fifty summaries that is no bound: on a running cluster,
deriving took 19 s of CPU in 20 s. The rule now is rent or buy. Four recent queries are costed against the files that a summary would spare them,
and it is made when that waste reaches its own cost.

## Wrong guesses

| Guess | Result |
| --- | --- |
| Deriving by running the defining query would be fast enough. | It is the least code, and still serves spans of less than a bucket. But its table of a million groups missed the cache twice a row: 65% of deriving. |
| A coarser grain must halve the rows to be worth keeping. | One campaign's week then read 19,000 rows instead of 9,300. Large keys shrink far more than all keys do, and are asked for most. Back to three quarters. |
| Summaries make the cache of whole windows useless. | Deleted, and restored 15 minutes later. On twelve stores, 27% of scanning was young files, for which each wide query then merged one result each. |
| A wide query's slots can be part of its layout's name. | They change whenever the router passes over a busy store. The layout is now of all the store's slots, if the key is among its dimensions. |
| Merging in order needs little memory. | With time as the first column no group was ever closed, so a dense bucket's summary failed, silently, and the top 20 took 9.3 ms. Only the benchmark showed it. |
| Deriving should run below scans. | Scans fill the cores exactly when layouts are missing. It has normal priority and a quarter of the cores. |

## What is left

- Deriving still costs about 140 ns for each row of the table, for six layouts. Most of that is the publishers rollup, whose groups for one large key outgrow the cache.
- A store starts with no layout. On 8 cores, mixes of string keys over weeks (`payments`, `plays`) were refused for their first 20 s at 1,500 queries a second.
  Keeping layouts on disk, or handing a peer's list of them to a new store, would help a restart.
- After a dense bucket is replaced, its files have their rollups at once, but its summary follows a second or two later. Meanwhile the top 20 costs about 9 ms.
- The top 20 reads 200,000 rows where the roofline is 80,000, at 8 ns a row where a plain group-by takes 0.44.
- Nothing here was measured at the full density. Deriving for a backfill of 750 million rows should take about 18 s on six threads, so the commit, which waits
  10 s after the last file, may come first.
- A full hour takes 18.5 bytes a row in segments and about 3 more in layouts, where the goal was 20 in all. The format was not changed.
- Fresh rows have only the table's own projections.

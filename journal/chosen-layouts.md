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
| Summaries merged in order, and raw rows rolled up as segments are | All deriving for the mix: 83 to 65 s. Less than hoped: see below. |

Rollups by the second were not enough for the ragged top 20. The last fraction of a second still lies in 8,500 places, and each costs six
misses (a page entry and the data, for three columns), about 700 ns. Overlapping those misses helped little. Only putting the rows together did, and doing
that *ahead* of the window is what slivers lacked.

A rollup of (key, country, device, publisher) shrinks only for large keys, and only they are slow to read raw. So a rollup may hold just the keys with some
number of rows in that file. The number is learned: it rises fourfold whenever a rollup fails to shrink to a third.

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

- Deriving still costs about 170 ns for each row of the table, for six layouts. Most of that is the publishers rollup, whose groups for one large key outgrow the cache.
- A store starts with no layout. On 8 cores, mixes of string keys over weeks (`payments`, `plays`) were refused for their first 20 s at 1,500 queries a second.
  Keeping layouts on disk, or handing a peer's list of them to a new store, would help a restart.
- After a dense bucket is replaced, its files have their rollups at once, but its summary follows a second or two later. Meanwhile the top 20 costs about 9 ms.
- The top 20 reads 160,000 rows where the roofline is 80,000, at 6 ns a row where a plain group-by takes 0.44. A third of them are fresh rows.
- Fresh rows have only the table's own projections.

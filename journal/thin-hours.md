# Thin hours, and choosing rollups by cost

All runs are single ones on 8 reserved cores of a 32-core virtual machine whose load was 60 to 250, so trust counts and CPU time more than latency. No answer was wrong in any.

## The problem

A table of 183 days in hourly buckets, 30 times its stores' caches, took 29 ms of the stores' CPU a query and refused 5%. A key's week lies in 168 files, and each needs its tail, its directory, a dictionary and a page of each column.

`bench --variant thin` was made to show that, and is harsher: a third of its queries read one key's raw rows, over up to 180 days. The runs below have 12,000 rows an hour, so each of two stores has a cache of 46 MB.

```bash
bin/varve bench --variant thin --meta 1 --partitions 2 --seed 11 --set warmUpMillis=0 --history-rows 12000 --warmup 100 --duration 60 --window 10
```

Before any change, all but 26 of 14,872 raw queries were refused or timed out. In a store's profile, threads that fetch had 55% of the samples and those that scan 28%. No part of decoding or grouping had over 1%.
The stores made 2,569 requests a second on 3.6 cores. So the cost is the number of files, and no cache policy changes that.

At best a key's week is one range in each of three columns of one file, and about 160 KB. A query on half a year averages 3.5 MB, since the busiest key has a tenth of the rows. That makes about 100 MB a second for the mix, if nothing is cached.

## Options

| Option | Verdict |
| --- | --- |
| Merge the segments of a day or a month | Reasoned. It stores nothing twice. But every rule of the catalog takes an entry to lie in one bucket, and a replace of an hour would rewrite 9 million rows in place of 12,000, or need the same holes as below. |
| A stored projection for each kind of query | Built, since one is chosen where files are large. In thin days most do not shrink. Each layer costs 150 to 360 ns a row to try, and serves one kind of query. |
| **A layer of a stored rollup that keeps every row, by key and time** | Chosen. It costs 140 ns and 16.6 bytes a row, where the hours' own segments take 56. Cuts, late rows, backups, damage and the reaper needed nothing new. |
| The same for every thin table, without being asked | Rejected. A table that fits its caches would pay storage for nothing. |

One rule is new after all. A replace ends the rollups over its bucket, and with one every 45 s no month would last. So a rollup with rows gets a *hole* instead, which is a cut of 0 in that bucket. Its files still have the old rows,
which an erasure would not find in any segment. So an erasure ends every rollup with a hole. A replace of one hour now adds one file to a query, and starts no build.

The newest month is read most and is never quiet. It is therefore built through its last quiet day, and again for every four more.

## What each step gained

| Step | Refused or failed in the timed part | Stores' ms a query | Refusals ended after | Objects, bytes a row |
| --- | --- | --- | --- | --- |
| None | 15,417 of 44,735 | 7.2, or 11.0 for each that was answered | Never | 76 |
| Rows in days and months | 145 of 29,696, as the last builds ended | 6.1 | 200 s | 121 |
| The same on a busier machine, with scans admitted once | 6,043 of 29,993, with builds still running | 5.0 | Not in 200 s | 119 |
| A month of under 32 million rows is copied straight from its hours, and ranges are fetched on Netty | 694 of 29,719 | 4.1 | 130 s | 102 |
| Those hours are merged in two rounds | **0 of 29,989** | **3.9** | 90 s | 101 |

The runs of the third and fourth rows also widened a request only at the 16th miss, which showed no clear gain and was not kept. Other work on admission and fetching came between the rows, so only the second shows this design alone.
In the last run the median was 15 ms and the p99 521 ms. Half of the queries fetch, with 1,132 requests and 93 MB a second, which is about the bytes above. Rows were chosen 5 s after the first query, and the rest of the 90 s was building.

## Choosing by cost

A layout used to become a stored projection after ten minutes of use, for all days from the first that it read. That was too late for a burst of refusals, and could build 400 dense days for one old week.
Now a store charges each query's fetches, buckets and rows to what would have spared them, by day, and asks for the run of days whose charges exceed the cost of the build by most. Layouts no longer take part.

**`cold` came near its goal, and missed it.** Both runs had one store, hours of 300,000 rows, about 600 old weeks in each burst, and the whole test suite beside them. The projection by advertiser and publisher was chosen for all days in the first burst.

| Hours | Seconds between bursts | Old weeks refused in each burst | Builds |
| --- | --- | --- | --- |
| 240 | 60 | 474, 22, 12 | They ended 55 s after the choice, before the second burst, and took 87 core-seconds. |
| 360, with three times the events | 70 | 537, 568, 520 | Not recorded. We guess that they had not ended. |

The last refusals came within 23 ms, so not after a wait for storage. A third of old weeks start at any millisecond, and still read 24 hours' segments at their ends. Those are the two things to look at first.

## Wrong guesses

| Guess | Result |
| --- | --- |
| Copying rows would be most of the work. | In the first run it was about 16 of 197 core-seconds. Each change of plan tried the projections again that had not shrunk, so a day now remembers those. |
| One merge of a month's 768 hours would be quicker than two rounds. | It took 580 to 640 ns a row, against 140 for each round. A chunk then has a few rows from each input. |
| Charges can be spread evenly over days. | One query on all history chose a projection for the first day, which had few hours. They now go by buckets, and eight queries are needed. |
| A query on one string key reads little. | It fetched the file's whole dictionary, which by arithmetic is 7 MB for a month of 200,000 keys. A lookup now fetches only its own pages, which a test shows and no run has timed. One that returns the key still fetches it all. |

A reading of the code found one more fault. A month's build could read a day's rows after that day had got a hole, and add the hour's segments as well. The catalog's totals would have refused it, and now the build ends first.

## What is left

- Tables without a clustering key, and queries that name no key, get no kept rows.
- Chosen times are one interval, so two distant weeks choose the days between them too.
- Late files gather beside a month until an eighth of its hours have one, or for about three hours.
- **The tiers of cached results and the summaries across buckets are all still there.** Commit `1e80f620` can leave out each of them, by `-Dtrial.without=files`, `windows`, `runs` or `summaries`, but `full` was not run on it.
- On `full`, deriving one layout for large keys is the stores' largest cost ([where the time goes](where-the-time-goes.md)). Each copy derives it again for every rewritten file. If merges wrote chosen projections into segments, as they do declared ones,
  that would be done once, and `FileDeriver` could go. It needs a rollup in a segment that holds only large keys.

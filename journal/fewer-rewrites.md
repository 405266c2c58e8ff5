# Fewer rewrites of young rows

## Problem

[At ten times the standard load](where-the-time-goes.md#the-design-target-on-machines), stores wrote over 260 bytes an event, where two settled copies need 38. Object storage was saturated.
The goal was 80, with replaces running, and with queries no slower. **It is not met.** Clicks on two stores went from about 205 to 140, and merges' part of that from about 170 to 110. Queries read more files for it.

## The count

The bench now reports `bytes an event`. A log of every merge gave the levels. This is the old policy, from one run of 50 s at 300,000 events a second, for one copy.

| Output | Writes of each event | Bytes a row | Bytes an event |
| --- | --- | --- | --- |
| The live hour's appends, 300,000 rows each second | 1.0 | 31 | 31 |
| Its runs, into up to a million rows | 0.5 | 26 | 14 |
| Into up to 4 million | 0.9 | 23 | 21 |
| Into more | 0.5 | 20 | 10 |
| Late hours | 0.05 | 49 | 2.4 |

**Two wrong guesses.** We had taken every write to cost 19 bytes a row. But a young file's projections hardly shrink, so the first write alone costs two copies 62.
And we had expected late hours, which are merged over and over, to cost 13 bytes an event on two copies. They cost 5.

## The rule

A run costs queries the same whatever its size, and a rewrite costs by the row. The [old rule](merge-policy.md) knew only ratios, so it rewrote a million rows as readily as a thousand, to save two runs.
Now runs that the old rule would merge also wait until one of these holds:

- They have cost as much as their rewrite. A run that is kept apart for a second counts as 5,000 rows. That is 1,500 queries at a guessed 3 µs each, against 0.9 µs for a row on a worker and two stores.
  Where six stores share each copy of a table, it counts six times as much, since each has a sixth of the rows but every run.
- The merge makes its largest run 10 times as large, or has no room for another like it.
- The bucket has over 30 runs.

So slow tables keep about the runs that they had, and the runs of an hour that has ended are still merged in time. `MergePolicyTest` has an hour on row counts alone, without a compaction:

| Rows a second | Before: writes, mean and most runs | Growth of 16, up to 40 runs | Growth of 10 (kept) |
| --- | --- | --- | --- |
| 300,000 | 6.5, 6.7 and 10 | 3.8, 17.4 and 36 | 3.7, 13.9 and 27 |
| 3,000 | At most 11 writes and 10 runs | 5.8, 6.5 and 11 | The same |

## Measured

Two clusters ran side by side, each on 16 of 32 quiet cores, and swapped cores in each round. The old rule ran beside the third row, and the second beside the fourth. Those pairs took turns, three times.
All four are one build, `f04cd666`, with system properties. No answer was wrong or refused.

```sh
bin/varve bench --writers 4 --partitions 24 --meta 1 --history-rows 5000 --warmup 25 --duration 90 --seed 31   # and 32, 33
```

| Option | Stores fetched, bytes an event | Median ms | p99 ms | `places`: median and p99 | Worker's CPU s | Stores' |
| --- | --- | --- | --- | --- | --- | --- |
| The old rule | 215, 204, 205 | 1.37, 1.05, 1.23 | 55, 5.5, 6.2 | 1.6 to 2.0, and 6.2 to 65 | 63, 44, 46 | 175, 138, 150 |
| Growth of 16 | 144, 144, 143 | 1.17, 1.22, 1.09 | 6.1, 6.3, 5.6 | 1.7 to 1.9, and 6.3 to 7.2 | 39, 36, 38 | 146, 145, 136 |
| Appends every 2 s, and growth of 8 | 136, 135 | 1.10, 1.25 | 5.8, 6.6 | 1.7 to 1.9, and 6.8 to 7.4 | 35, 36 | 135, 148 |
| Growth of 16, and young files keep only projections that shrink to 30% | 121, 123, 121 | 1.16, 1.25, 1.11 | 6.1, 6.5, 5.9 | 1.9 to 2.1, and 7.4 to 8.4 | 34, 49, 38 | 148, 153, 143 |

In the first round the host withheld 435 CPU seconds from the first and third rows, and our time limit cut the third's run off.
The second row's latencies lie within the old one's spread. The third row's p99 was 6 and 7% above that of the old rule beside it, since fresh rows cost queries more than files do.
The fourth's `places` was 7 to 13% slower at the median than the second beside it, since a large key's young rows are then read raw. Both were dropped for that.

## From 16 to 10

A run on machines then showed that a query reads 60 to 160 files there, and that what a store does for each file is about a fifth of its scans. Three workers each make a run a second, and a compaction keeps its input's runs as they are for a minute or two.
By arithmetic, a growth of 16 would have added 17 files in the live hour and 15 in the late ones, and saved hardly a write more than 10 does. So the growth is 10, and a run's price follows the stores, which gives late hours about their old rule back.
That leaves about 8 more files than before. **Neither rule was run at that load when this was written.**

The old rule and the kept one then ran side by side on the same busy cores, once for each row. So the counts mean more than the times. No answer was wrong.

| Old and new | Stores fetched, bytes an event | Files that a query read | Median ms | p99 ms | Worker's CPU s | Stores' |
| --- | --- | --- | --- | --- | --- | --- |
| Clicks, 200,000 a second, two stores, with replaces, 150 s | 204, 139 | 15.8, 21.4 | 1.65, 1.66 | 20, 19 | 52, 34 | 159, 152 |
| `requests`, 60,000 a second, one store, no replaces, 150 s | 53, 30 | 6.5, 12.2 | 2.26, 2.38 | 20, 25 | 14, 12 | 41, 41 |

So without a projection or a compaction, the median rose by 5%. No run lasted long enough to show the 14 runs of a whole hour.

## What stands in the way

| Part of the 144, at a growth of 16 | Bytes an event | Why |
| --- | --- | --- |
| The first write of each row | 68 | Stores hold fresh rows at 100 bytes each, so they must leave within seconds. A third of such a file is one projection that only its large keys gain from. |
| One more merge | 34 | Without it, a query would meet a run for each second since the last compaction. |
| The bench's replaces | 42 | It compacts the whole live hour every 90 s. By arithmetic that is `T / 180` writes of each row in `T` seconds: about 130 bytes an event in ten minutes. |

So no merge policy reaches 80 beside those compactions. These were only reasoned:

- **A stored projection for a file's large keys alone,** as stores derive already. It should give most of the fourth row's 22 bytes without its cost, and needs a new format.
- **A compaction that keeps the full segments of the last one.** It would write each row once. But a compaction is what the bench runs to test a replace of the live hour, and that would mostly stop testing it.
- **Stores that pack their own fresh rows,** so that workers first merge after 16 s. It saves the first write, and has both copies do its work.

# Background work on many even keys

## The problem

On a table with 120,000 evenly used keys, five measures, two projections and late rows in 72 hours, workers were reported to take 3.0 cores where 0.2.0 took 0.65. The bench had no such table, so it got `trips`.
The report's own command is not known. The runs here are single ones, on 8 cores of a busy machine, and no answer was wrong.

```sh
B="bin/varve bench --workload trips --meta 1 --writers 2 --partitions 24 --queries 300 --warmup 30 --replace-every 1000 --seed 1"
$B --stores 2 --events 100000 --history-hours 96 --history-rows 50000 --duration 45    # short
$B --stores 1 --events 60000 --history-hours 192 --history-rows 200000 --duration 80   # long
```

## The cause

We first suspected merges of the late hours. But in the short run, whose history nearly all takes late rows, the worker took 0.60 cores against 0.2.0's 0.44, and the cluster 2.7 against 3.5.

In the long run, **half of the worker's tasks' time went to days' stored rollups,** which 0.2.0 does not have. Each day is built once, a minute after it was loaded, and that falls in a bench's timed part.
So the cost follows the history, and it ends. But it was about a microsecond a row, for two reasons.

1. **Rolling up a rollup treated each of its aggregates as a measure.** Five measures have 21, and each got a sum, a minimum and a maximum, of which one was kept. `CombinedTotals` computes only that one.
2. **Merges added up every measure of a rollup before they judged it.** With even keys, a small segment's rollups seldom pay. They were half of the merges' time, and most of that was before the judgement.
   With three measures or more, a segment of up to 131,072 rows now tries its groups alone first.

A loop timed each, in CPU ns a raw row, with the best of four rounds. The machine was six times overbooked. All files were the same, by their hashes.

| | Before | After | By which change |
| --- | --- | --- | --- |
| A day by key, from hours of 200,000 rows | 643, 644 | 410, 325, 371 | The first |
| A day by depot and quarter of an hour | 68, 66 | 47, 38, 42 | The first |
| Writing a segment of 4,000 rows | 1,290, 1,191 | 593, 609, 580 | The second |
| Of 30,000 rows | 729, 1,214 | 695, 947, 398 | The second |
| Of 200,000 rows, whose code is the same | 690, 565 | 1,160, 704, 740 | None, so this shows the noise |

Adding up short runs without a branch at each one's end gained nothing clear, and was not kept.

In the long run the worker took 0.86 cores before and 0.51 after, the cluster 2.2 and 1.8, and the p99 was 16.7 and 6.8 ms. That overstates the gain: the first had a profiler on and a busier machine, and the second has other changes too.
**There is no figure for 0.2.0 here.** In both of its long runs, beside the whole test suite, its p99 was 10 s and thousands of queries failed.

## What is left

Two thirds of a day's build are `RollupMerger.merge`, which sorts and copies all 23 lanes before it combines them, and does so again for every 136,000 new groups.
A segment of about 100,000 such rows also keeps a rollup by key with 70% of its rows and more columns than they have, because `weightedShrink` takes chance for skew.

## Beside 0.2.0

The bench of today drove either release, through `-Dvarve.home`. The runs alternated, on 8 cores of a crowded machine, and no answer was wrong.

```sh
$B --stores 1 --events 60000 --history-hours 96 --history-rows 200000 --duration 60
```

| | 0.2.0 | Now |
| --- | --- | --- |
| The worker's CPU seconds | 15, 28, 17, 18 | 18, 15, 21, 20 |
| The cluster's cores | 1.2, 1.4 in the first two | 1.4, 1.3, 1.8 in the first three |
| Queries' p99, ms | 13.9, 12.1, 17.5, 14.1 | 10.2, 7.9, 20.5, 17.9 |

**So it is within a fifth of 0.2.0, and not below it.** The first two runs of today's code had a profiler on, and so, probably, had the one that took 28. The replicas, the router and the store also took more in every pair.

The optimizing compiler had a third of the first run's worker. Workers now have [a writer's thresholds](cold-writers.md), as in the three later runs, and its samples fell from 582 to 267.
Of the other 10 s, merges take 3.6, and the four days' stored rollups 1.6, once. No other step has a tenth.

`weightedShrink` would be unbiased with the asking row left out, as the sum of n × min(groups, n − 1) over that of n × (n − 1). That changes only segments of 80,000 to 135,000 such rows, which this load does not make, so it was left.

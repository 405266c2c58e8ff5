# Which queries are the slowest 1% at real density

## The problem

`full` had a p99 of 9.1 ms on one machine and of 4.4 on another, where the goal is 5. The report gives each query's p99, but not what a slow one waited for.
So a build read the clock at each hop of every query, and timed each piece of its scan by kind. That build was not kept.

```sh
bin/varve bench --variant full --events 70000 --writers 8 --partitions 12 --history-rows 5000 --warmup 35 --duration 60 --replace-every 20 --seed 5
```

That is a quarter of the real density, on 10 quiet cores. One run of `9ac6101b` had a p99 of 5.5 ms. The 13 s between two replaces had 2.9.

| When | The slowest 1% | Why |
| --- | --- | --- |
| Between replaces | 53% are the top 20 from a ragged start, with 1.9 ms of CPU | Half of that reads the 150,000 groups between the start and the next minute. The last query had read nearly the same. |
| | 40% are one key's publishers, with 1.5 ms of CPU | They ran in 1.2 lanes. A scan was expected to take 2 ns a row, and took 7, so it spent its first millisecond on the I/O thread. |
| For a second after a backfill of the hour in which windows start | The top 20 from a ragged start, with **100 to 130 ms** of CPU | The new files had no rollup below a minute, so it read 2.7 million raw rows from 17,000 places in each second. |
| While a replace used every core | Any query | It waited 2 to 4 ms for a core at one of its hops. |

The gate, the generator's lag and the writing of answers were the largest part for 7% of the slow ones.

## Changes

**Each file is tried for rollups by the second.** A store remembered the size of the largest file that had not shrunk to a grain, and skipped all files up to twice that size.
But a file of late rows is as large as any, and far more sparse. After one such file, none got those rollups again until the store restarted. Only the summary's details hid that, and they come a second after a replace.
A failed try reads the few minutes around the window's start, and ends the file's finer grains. So the memory saved little, and it is deleted.

**Windows that start in one second share the rest of their minute.** The result cache gets one more address, for requests on many keys. The entry is apart from the core's, which changes with every merge of the live hour.
[Such steps were deleted once](chosen-layouts.md#options), since a cache helps only the second ask. That holds for the p99 of these queries, which rose. But they are 1.3% of the mix, so it is their median that sets the p99 of all.

**The scan of a large key starts in lanes, if two are free.** A sought row is expected to take 6 ns, which also makes the pieces a third as long, and two pieces are enough for a lane.
Its profile is flat, and mostly waits for memory: gathering values takes 11%, testing them 11%, grouping 10% and bringing in pages 7%. So more cores were the only large gain in sight.
Queries on all keys do not start sooner in lanes, since each lane would build all 10,000 groups.

**Groups are merged with less work.** A result's keys mostly ascend, so the array that finds them was built again for each new bit. It is now moved. The table of groups is sized once for a result.

## Figures

These are microseconds of CPU for the top 20 of 10,000 keys, on one thread of a crowded machine, at 20,000 rows a second. The harness was `DensityBenchmark` of `49de1e4`, brought up to date.
Each cell has the medians of three processes, which ran in turn.

| Build | From a whole minute | From a ragged start | The latter's p99 |
| --- | --- | --- | --- |
| `9ac6101b` | 430, 466, 456 | 709, 779, 758 | 1,443, 1,367, 1,549 |
| With shared seconds | 440, 429, 448 | 583, 579, 601 | 1,723, 1,757, 1,847 |
| And the table sized once | 454, 415, 417 | 615, 570, 565 | 1,963, 1,811, 1,895 |
| In a second series: shared seconds alone | 420, 414, 439 | 568, 559, 580 | 1,729, 1,707, 1,804 |
| And the array moved | 415, 364, 409 | 585, 514, 587 | 1,939, 1,645, 1,867 |
| And both | 374, 352, 352 | 544, 499, 494 | 1,848, 1,685, 1,668 |

Sizing the table gains nothing that we could measure by itself, and only the two together are clear of the noise.

The command above ran once more with all the changes, and no answer was wrong. **A test suite shared its cores,** so its latencies say nothing: the p99 was 8.3 ms, and the lightest query took 1.4 times the CPU.

| The top 20 from a ragged start | Before | After |
| --- | --- | --- |
| CPU, median and p99, ms | 1.63, 107 | 1.15, 6.4 |
| Its time in summaries, median µs | 791 | 194 |
| After the backfill: raw rows a query | 2,700,000 | 78,000 to 114,000 |
| Seconds of deriving its rollups, on those crowded cores | 3.0 | 5.6 |

The first few queries after that backfill still took 50 to 80 ms of CPU, we think for bringing in pages. Publishers ran in 1.5 lanes against 1.2, of the two that 10 cores allow.
**No gain in latency has been shown for the earlier lanes, and none of this has run at the real density.**

## What is left

- A query still waits for a core while a replace takes all of them. Workers are already nicer than stores. `SCHED_IDLE` for them [was not tried](waiting-for-a-core.md), since replaces would then stop under load.
- A new version's summary comes up to a second after its commit. Until then the top 20 reads each file, and up to a second of raw rows.
- A ragged window on all keys reads the tail's late rows each time. That takes 0.04 ms with 2 s of rows at 70,000 a second, and grows with the tail. It was not timed with a long one.
- The top 20 allocates 850 KB, and two thirds of its time go to merging two or three cached results.

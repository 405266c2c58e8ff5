# Old weeks are read from rows that are kept by key

**Problem.** In each burst of `cold`, about 2,000 of 2,400 old weeks [were refused](cache-under-floods.md#cold). Nobody had seen them all served once their days were rolled up.

## What refuses them

A store has 192 places for requests, which at 25 ms and with repeats serve about 5,000 a second. A burst brings it 150 old weeks a second, so each may take about 30. Those beyond wait in the cold line, which refuses them after 1.5 s.

| An old week of one key is read from | Files | Requests, with nothing cached | A row's build |
| --- | --- | --- | --- |
| Hourly segments | 168 | 336 at best | |
| A projection by day | 7, and 24 hours' segments if it starts at any millisecond, as a third do | About 50 on average, by arithmetic | About 1,200 ns in [earlier runs](thin-hours.md#choosing-by-cost), with the day's other layers |
| **Rows that are kept by day** | 8 | 24, by arithmetic | About 190 ns in a profile, and 140 for the other layers |

With kept rows, and a cache that had seen one burst, an old week took about 4 requests, 300 KB and 3 ms of a store's CPU. In the next it took 2 requests. Those are the store's counters in a burst, less those just before it.
Its rows are 39 KB, and the rest is whole pages and reading ahead.

Stores had chosen the projection because the segments had over 262,144 rows. That was the wrong test, since what matters is whether one rollup can keep a day.

## Changes

| Change | Why | Gain by itself |
| --- | --- | --- |
| Rows are chosen wherever a day has up to 128 million. The choice widens to a month only if one rollup can keep that. | See above. Large keys still get a projection later, when their reading has paid for it. | Not timed apart |
| A worker looks for work as soon as a choice changes, and a span with a new plan does not rest. | A choice had waited up to 7.5 s, and a day that had just been built 60 s. | Builds began 0.03 to 0.4 s after the choice. |
| Up to two days of a window are read from their days' rows, and not their month's. | In a month, each key's last day has pages of its own. Once the month was committed, a third of all answers fetched, against 6% before. | Not timed. The month's other layers were new too, and caused some of that. |

The price is storage. Objects took 61 bytes a row with kept rows, and 46 with the projection. Neither run had ended its deletions.

## Figures

Each is **one run** on 6 cores of a busy machine, and no answer was wrong. The bursts of the last three rows are as strong for a store as `cold`'s own.
Their month was made too large to be kept, as the full run's is, by a build with `MOST_KEPT_ROWS` at 64 million.

```bash
bin/varve bench --variant cold --stores 1 --writers 2 --meta 1 --partitions 4 --events 10000 --seed 11 --history-hours 288 --history-rows 300000 \
  --queries 750 --warmup 30 --duration 8 --surge 8 --calm 15 --set warmUpMillis=0 --set worker.rollupQuietSeconds=15
```

| Build | Old weeks in a burst | Refused in each | The last day's p99, ms | The last day's lost |
| --- | --- | --- | --- | --- |
| `4a08762b`, before. 300 queries a second, bursts of 10 s, and 25 s between them. | 600 | 149, 0, 0 | 1,261, 54, 43 | 176, 0, 0 |
| `479f3867`, with the fault below, likewise | 600 | 84, 0, 0 | 539, 42, 101 | None |
| `4a08762b` | 1,200 | Void: a compiler shared its cores, and it refused queries of every kind. | | |
| `b356de1d`, with the fault | 1,200 | 998, 344, 0 | 386, 1,736, 101 | None |
| `2edde279` | 1,200 | 1,017, **0, 0** | 1,039, 180, 14 | None |

So once its days were rolled up, no old week was refused. That took 20 s on two cores. The old build has no sound run at that rate on these cores.
The last day's p99 still misses 50 ms in the first two bursts.

On 32 cores, `b356de1d` ran with the fault, and `--calm 20`. It refused 2,207, 1,856 and 1,973 old weeks, and the last day's p99 was 744, 162 and 157 ms. We take the fault for the cause, and have not shown it.

## The two builds on 32 cores

Each ran once with `--calm 40`, and no answer was wrong. [The manual](../docs/performance.md#larger-data-and-failures) has the command.

| | `c756ea27`, with a projection | `d312d5f7`, with kept rows |
| --- | --- | --- |
| The p99 of queries that fetched, in bursts 2 and 3, ms | 2,778 and 3,131 | 292 and 198 |
| The last day's p99 in the three bursts | 86, 354, 202 | 1,534, 144, 120 |
| Refused in the first burst | Only old weeks | Old weeks, and over 100 others |
| Refused in the later two | None | None |
| Bytes a row in object storage | 44.5 | 54.1 |

We kept the rows. They win every burst after the first, which comes only once. We did not find why the first was worse, and the later build also has other changes to admission.

## What lost

**Keeping a day's other layers** (`710a1ba2`, removed in `2edde279`). A build that only adds a layer writes all the others again. That is 40% of its CPU, and stores must fetch them anew.
The worker staged the earlier files in place of that, and the tests passed. On a real cluster the catalog refused each such build, because the feed leaves out the totals of files, and the tests' rig does not.
Only the catalog could carry layers over. It would gain less than we had guessed: 7 of 12 days had a few late rows, and would be written again anyway.

**Loading ahead in step with the disk** (`479f3867`, removed in `5ae57407`). It was meant for `month`, and is also in the runs above, apart from the old build's.
There, stores load 47 GB faster than the disk writes it. We infer that the kernel then slows every write, those of the pages that queries wait for included.
So in a store that cannot hold its tables, a load kept its turn until its file was on the disk, and a file that queries had begun on was left to them.
No run of `month` could be made, and the second rule may leave small rollups partly cached. To try it, revert `5ae57407`, and time the two rules apart.

## What is left

- The first burst comes before any rollup, so most of it is refused, and it slows the last day.
- A month that keeps rows also gets every declared layer, though the current month otherwise has none. Those took 77% of a worker's samples, and the rows 6%.
- Above 5 million rows an hour, a ragged week still reads 24 hours' segments beside its projection.

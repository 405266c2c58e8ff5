# Large joins, ASOF and EXISTS share one hash join

## Problem

A user's trial stopped at attribution. A join ended at a million rows, which is three seconds of the standard traffic, and a month of clicks failed as a job too.
There was no `ASOF JOIN` and no correlated `EXISTS`. And [joins with 20 rows a key](operator-plans.md#measured) took three to four times the CPU of 0.5.0.

## The design

`ASOF` and `EXISTS` are not operators of their own. Each is a `Join` that gives a left row at most one match: the nearest, or any. `EXISTS` is a left join whose
only right column is a constant, so the rule that turns a left join into an inner one makes it a semi join. Filters on keys reach both sides as before.

One `HashJoin` holds either side and streams the other, for every kind. For `ASOF` with the left side held, each click competes only for the next conversion
of its user, so the state is about one click for each conversion. The clicks are never sorted, and mostly never stored. DuckDB partitions and sorts both sides.

| Sides | Router | Worker |
| --- | --- | --- |
| The right is small | Lookups in the left's scan. For `ASOF`, the start of the nearest row's run is one more key. | The same |
| The left is small | The right's scan gets the left's keys. If too many rows pass, a second scan finds the best of each run. | As below |
| Neither is | 4 to 16 shares by a hash of the keys, each as above, under a union | Ranges of the shared clustering key, and a shuffle for the rest |

A range that fits a thread is joined where it lies. The others, and all rows of tables with no shared key, go into 256 partitions on disk. The second side first passes a Bloom filter of the first.
A partition that still does not fit has its left side cut into chunks, so a single key may have any size. A disk that is too small takes rounds.

## Options

These were reasoned, and not built.

| Option | Why not |
| --- | --- |
| Divide by slots, as grouping jobs do | This was the plan until we read `SlotFilter`. Segments are sorted by the key's value, and not by its slot, so each of 64 tasks would test every small key's rows. A range of values is one seek. |
| One table that all threads share, in rounds | It needs no disk and balances any skew. But it holds memory without holding the threads that the worker's ledger counts, and without a shared key each round reads everything. |
| Sort both sides and merge | It would write all 500 million clicks, where about 5% can match. |
| `LATEST` of each column, for a router's `ASOF` in one scan | Two clicks in one millisecond could give columns of different rows. |
| A partitioned join on the stores | It needs a new kind of plan, and stores have no disk for it. It is what would make the largest advertiser quick. |

Ties go to the row whose read columns sort last. Breaking them by all columns would read all columns. A `WITH` query that is used twice does read all, since its two uses must agree.

## Measured

**At full size,** `bin/varve bench attribution` ran twice on 32 cores that ran nothing else, with a worker's heap of 4 GB. Every answer was DuckDB's.

| | `3161de8b` | `2a76fa5b`, whose CPUs waited longer for their host |
| --- | --- | --- |
| The job, s | 14.5, 10.0 | 14.3, 13.1, 12.1 |
| DuckDB, in turn with it | 32.3, 34.9 | 32.1, 38.9, 39.0 |
| With the worker killed | 20.8 | 27.7 |
| An advertiser with 10,000 clicks, ms | 116 to 433 | 119 to 772 |
| With 500,000 | 66 to 273 | 69 to 347 |
| With 5 million | 164 to 439 | 299 to 586 |
| The largest, with 50 million | 2,278 to 3,454 | 4,642 to 5,626 |

The largest advertiser has a tenth of all clicks, and is the one that takes seconds. We do not know why an earlier run at half the size [had not reached it](where-the-time-goes.md#two-runs-that-we-cut-off) in its time.

**The rest** ran on a 32-core machine whose load average was 110 to 215, so trust CPU time, and that only roughly.

`bin/varve bench attribution --clicks 50000000`, a tenth of the goal, on 8 cores with priority, before the changes to lookups below. Every answer was DuckDB's.

| | Varve | DuckDB |
| --- | --- | --- |
| The job, in turn | 6.6 s (cold), 3.9 s, 3.3 s | 5.4 s, 4.5 s, 4.2 s |
| The same on a new cluster, once | 7.5 s (cold) | 6.6 s |
| With the worker killed | 12.1 s and 13.4 s, in 2 attempts | |
| One advertiser with 50,000 clicks | 34 to 218 ms | |
| With 500,000 | 61 to 184 ms | |
| With 5 million | 263 to 493 ms | |

A warm job took 10 s of the worker's CPU: 5.0 s in the job's threads, 1.8 s in the kernel for them, and 1.3 s in the compiler. That is 130 ns a click. The limit is about 10 ns, for decoding five columns and one
probe of a filter in the cache. The profile is flat: uploads 18%, the probe 18%, copying clicks out of the scan 12%, decoding 11%, and reading pages 7%.
Testing the keys inside the scan would spare the copying and most of the decoding.

Joins with 20 rows a key, as the store's CPU time in ms for 1.4 million rows, warm, in turn with 0.5.0. The answers were equal.

| | Inner | 0.5.0 | Left, with a condition | 0.5.0 |
| --- | --- | --- | --- | --- |
| Lookups a batch at a time, in one flat table | 3,020, 3,320, 4,160 | 1,260, 1,030, 970 | 6,940, 6,920, 7,870 | 2,000, 1,900, 1,730 |
| Dense keys index an array | 1,180, 1,110, 1,060 | 1,130, 790, 860 | 2,700, 2,600, 2,860 | 1,800, 1,560, 1,480 |

So the regression is smaller, and not gone. The engine shares no expression between two uses, so each column of each copy looks its key up again. One of those five lookups was dropped afterwards, and not timed.

## What we got wrong

- We expected batching alone to end the regression. It gained nothing that we could see: the time was in cache misses on the numbered rows, and not in the calls.
- Trying each strategy until it fails is dear. With a million conversions and 50 million clicks, an `EXISTS` first grouped all clicks until memory ran out, in each share, and took 70 s.
  The router now counts the other side before it tries it, and sends the smaller side's keys along. That query then took 35 s, and a plain join 11 s where it had taken 36 s.

## Left

- At that size a router's `ASOF` took 10 to 25 s here, with 15 s of the store's CPU and 5.5 s of the router's. The shares run one after another, and each decodes the larger side again.
  The full benchmark's largest advertiser is of that size. A last change, which skips one failing scan, was not timed.
- A job's join runs on one worker, and starts again if that is killed.
- `Spill`, for grouping jobs, could use `Partitions`.
- An `EXISTS` with a range condition tries each pair of a key, where the nearest row would decide it.

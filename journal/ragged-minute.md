# The ragged minute of a full hour

Slivers were later replaced by rollups by the second and a time index: see [chosen-layouts.md](chosen-layouts.md).

**Problem.** In the first soak, p99 rose from 4 to 30 ms once the events' clock had passed an hour boundary. The
standard run never shows this: it lasts six minutes, so "the last hour" starts in thinned history. A customer's starts
among rows at the full rate all day.

**Reproducing it.** `bench --filled 62` loads the past 62 minutes at the event rate, late rows included, in half a
minute. All figures here are from seven cores of a busy machine, on which one build's CPU time differed by up to 60% between runs.

## The cause

The guess was that whole files were being read for want of a projection. They were not: only the rows up to the next
whole minute were. But finding those was 60% of the store's scanning, about 36 ms of CPU for each ragged top 20 of all keys,
with 74 million rows. A file is sorted by key, so a minute lies in 10,000 places in each of the hour's runs, and
each place takes a dozen loads that wait for one another. Where keys have few rows, as in the runs of late rows, the zones'
bounds exclude nothing and every row's time is tested. So the cost followed the hour.

## Options

| Option | Verdict |
| --- | --- |
| Find each key's rows from the counts in the minute projection | Reasoned: about half of the loads remain, and it needs that projection. |
| Take twice the top N of the widened window, and read only those keys exactly | Reasoned: no memory and no first miss, so it would help `dense` too. But it serves only a top N of sums that cannot fall, and the top 40 keys hold 44% of the rows. |
| Cache results by the second | Reasoned: the rest of that second still lies in 10,000 places. |
| Huge pages under the checked pages | Tried in `ScanBench`: 121.6 µs for the mix, against 121.7. |
| Copy the minute together once, in order of time | Built (`Sliver`). A sliding window asks for the same minute hundreds of times, and this serves any query on all keys. |

A key with 2,048 rows in the minute is only listed, not copied, so a sliver's size follows the keys and not the event rate. Once
a fringe is quick to cut, its result is also cached from the next multiple of 4 seconds. That also serves one busy key, and tables
without `clusterBy`.

The result cache admits entries by how often they were asked for, which is wrong for a minute that is about to be popular and then
never comes back. Slivers have their own map, from which only idle ones leave.

## Measured

```sh
bin/varve bench --filled 62 --events 20000 --queries 600 --stores 1 --writers 4 --partitions 8 --meta 1 \
  --history-rows 5000 --warmup 30 --duration 40 --replace-every 600 --set store.lanes=4
```

| p99, ms | Before (`a0bc05f`), machine quiet, two runs | Slivers alone | Before, machine busy | After (`24f5690`), busy, two runs |
| --- | --- | --- | --- | --- |
| `advertisers` | 13.3, 22.1 | 4.3 | 34.3 | 10.3, 9.2 |
| All queries | 7.9, 12.5 | 2.8 | 16.5 | 7.0, 6.2 |
| `by-minute`, as a gauge of the machine | 1.5, 2.1 | 1.2 | 4.0 | 4.6, 4.0 |

No answer was wrong. The first ask of each minute still pays for the search, and for the copy. In [the second soak](release-on-machines.md#soak),
the last quarter hour had a p99 of about 6 ms, where the first soak had 18 to 30.

## What it does not help

`--variant dense` starts its windows all over an hour, so most of its minutes find no room. One pair of runs with 50 million rows
suggests that slivers make it worse: the p99 of `advertisers` was 50 ms with them and 27 without, and of all queries 16.8 and 15.6, while `by-minute` had
6.9 and 4.3. We suspect that minutes keep going idle for 15 s and being copied again, which a longer `Slivers.IDLE` would stop. That was not tested.
A later run at full size, on a quiet machine, had 22 ms for `advertisers`, where the old code had 50 on another. That is no clean comparison, but it shows no loss.

A window that ends a few seconds before the newest rows cuts the tail's blocks, which are then read row by row.

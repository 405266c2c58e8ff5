# Caching partial results in stores

[cpu-a-query.md](cpu-a-query.md) has what came later: entries that outlive additions, and what each tier gains.

## Problem

A 30-day query on one key visits 720 segments to read a row from each, and the next such query does
so again. With the cache off, reading and prefetching segments was 48% of a store's processor time.

## Decisions (reasoned)

**Name files, never invalidate.** An entry says exactly which files it stands for, and the tail is
never cached. No handoff, merge or replace can then make an entry wrong.

**Three sizes.** A hit for one small segment costs what reading it does, and an entry for the whole
window dies each second when a merge commits. So runs of 64 buckets lie between, with costly single
files below them. A window is recorded only at its second miss, so rare questions never pay for it.

**Keep late rows out of the runs.** About 15 buckets change at any time. A file joins a run once its
bucket is quiet, and small files have their own runs. The same ranges hold sums of coverage, so the
walk over a window takes a step for each 64 buckets.

**Round ragged ends.** With its ends in the address, a third of the windows would never hit. The rows
up to the next minute are read instead.

**A miss keeps its parallelism.** A recording wraps the pieces that the scan had anyway, and the last
to end joins them. Scanning each entry in one go would hold a thread for ten million rows.

## Measured

`bin/varve bench --seed 7 --meta 1 --writers 1 --partitions 4 --stores 1 --history-rows 40000
--events 100000 --queries 400 --warmup 20 --duration 10 --ladder 1500,1500,4000 --step 20`, with a
1.5 GB heap. One run each, at a load of 60 to 260 on 32 cores, so latencies said nothing. Other
changes to the engine came between the columns. No answer was wrong.

| | Off | First version | Packed columns | Shared scratch arrays |
| --- | --- | --- | --- | --- |
| Store's processor seconds, first step | 21 | 18 | 17 | 14 |
| Segment reads spared, first step | | 63% | 63% | 62% |
| Cache size after it, MiB | | 56 | 26 | 27 |
| Planning, scanning and encoding in the second step, ms a query | 0.45 | 0.32 | not measured | not measured |
| Store's processor seconds at 4,000 a second | 32 | 32 | not reached | not reached |

The last two runs ended after their first step, with a p99 over 100 ms. The first version showed no
gain at 4,000 a second. Its cache was full by then, and we took a heap histogram during that step; we
did not find out which mattered. Sorting files for no reason was 0.025 ms of the 0.45, and is gone.

The guess had been that most lookups would hit. About half did, in runs of a minute or two in which
many keys were asked for the first time. Recording and keeping results was 2.4% of the store's time.

## What failed

A store with a 1.2 GB heap ran out of memory ten seconds into 1,500 queries a second, while its code
was still being compiled. We have no heap dump. A scan's scratch arrays take about 600 KB, a request
with recordings holds up to four sets, and 4,096 requests may be in flight. Sets were also lost
whenever a scan ended on another thread than it began on. Now few requests record during a backlog,
and threads share spare sets.

Of six faults that were put into the code on purpose, the seeded test missed two: a window's entry
that ignored whether its start cut a file, and an entry that was kept although a part of it had been
given up. Each now has its own test.

## Not built

| Design | Gain | Cost |
| --- | --- | --- |
| A rollup over each run's files, built by the store and sorted by key | A cold 30-day query seeks 12 times instead of 720. It is the only one here that helps the first ask, and so the p99. | A second copy of a projection for all history, rebuilt for 64 buckets when one changes. |
| Runs that a query takes in one seek, written by workers | The same, with no copy in memory. | Files that span buckets, which the timeline's rules do not allow. |

# When to merge

## Problem

48 writers commit every second, and late events reach many hours. Every segment costs each query a
visit, and every merge costs CPU, uploads, and downloads on two stores.

## Decisions

**Count runs, not segments.** An hour of a billion rows needs hundreds of segments whatever we do. If
they are cut by time, a one-key query reads them all. Cut by slot, it reads about one from each merge.
So the policy weighs runs: the outputs of one merge, recognized by the commits that they span.

**Two lanes.** New segments have threads of their own. With one queue, a merge of 100 million rows
would leave new rows in the stores' memory until it finished.

**One rule for tiers.** The smallest runs merge when their total is some factor above the largest of
them. Fixed levels would rewrite a row at each level; this rule carries through several at once.

**Automatic compaction is a merge, not a job.** A job takes a lock, and a user's backfill would get 409
or wait behind housekeeping. A merge just loses the race.

## Measured

`MergePolicyTest`, an hour at 300,000 rows a second, on row counts alone:

| Factor | Runs, mean | Runs, most | Writes of each row |
| --- | --- | --- | --- |
| 2.75 | 8.2 | 15 | 5.6 |
| 2.75, but 1.5 above 10 runs | 6.7 | 10 | 6.5 |

The guess had been at most 14 runs with the first rule. The second was chosen: a sixth more writing
takes a third off the worst case. A real bucket also holds the runs that arrive while a big merge is running.

A bucket that gets 4 rows a second writes each row 104 times, because runs of up to 1,024 rows are
always absorbed. That is about 400 rows a second, and keeps a 30-day query at 2.4 runs an hour.

## Writing each row less often

Merges are most of a worker's CPU time, so we looked for a policy with fewer writes and no more runs. A model on row counts, with one
run arriving each second, compared ours with the best schedule that knows how long the appends will last.

| Seconds of appends | Ours: writes, mean runs | Best schedules nearby |
| --- | --- | --- |
| 360 | 4.5, 4.8 | 4.0, 5.0 and 4.4, 4.6 |
| 3,600 | 7.5, 5.9 | 5.9, 6.4 and 6.7, 5.6 |

So even foresight saves only about a tenth to a sixth. None of twelve other pairs of factor and limit on runs beat ours on both counts at
both lengths. Letting a merge of new rows take in twice as many old ones gave 6.2 writes for 6.5 in `MergePolicyTest`, but 6.9 runs
for 6.7, and was not kept. The policy stayed, and [each write got cheaper](big-rewrites.md#whole-columns-or-a-stream).

Busy tables have since [traded runs for writes](fewer-rewrites.md).

## Jobs apart from merges

Tiers and jobs once shared their threads, and the whole worker ran at `nice 5`. On a saturated machine its merges starved, the stores' tails
grew, and queries slowed. A thread cannot raise its priority again, so jobs now have threads of their own, and only those are nice. Both
kinds draw on one set of permits for the heap, of which jobs can never hold all.

## Scattered lateness

`--variant scattered` ran for four minutes at 75,000 events a second, with 12 tasks and 720 hours, on five busy cores. Sampled every
10 s, the table had 1,890 to 3,093 segments: the count climbs, and drops as the late rows' runs go up a tier. The worker used
0.18 to 0.34 cores outside large compactions, with no trend, and 0.28 overall. The full rate was not run for that long.

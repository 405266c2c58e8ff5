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

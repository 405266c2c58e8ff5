# Deriving less after a rewrite

## The problem

[On 22 machines](where-the-time-goes.md), stores spent more on deriving layouts than on scans: 1.8 cores at the steady load, and up to 5.3 under a replace. Three quarters of that was `FileDeriver.offerForLargeKeys`.
We took that to be one rollup, of a large key's publishers by country and device, and planned to have workers write it once.

**That was wrong.** A log of every rollup that a store made showed that this one was a fifth of the work. Most of the rest was never read.

## Method

`full` at 40,000 events a second has 150 million rows in its dense hours. One store ran it on 8 cores of a crowded 32-core virtual machine, so only CPU times mean anything, and those to about 20%.

```sh
bin/varve bench --variant full --events 40000 --history-rows 5000 --meta 1 --writers 2 --partitions 4 --seed 1 --warmup 30 --duration 70
```

## What was derived

These are CPU seconds in the 70 s after the first layouts, in which the current hour was compacted and the hour before it was backfilled. Each column is one run, and both have the ranks described below. No answer was wrong.

| Rollup | Why it was made | Before | After | Change |
| --- | --- | --- | --- | --- |
| By fraud flag, by the minute and the second | A rare query on one past day ended in a dense hour. | 6.0 | 0 | A query that seeks must cut a bucket about every 3 s before its ends count. |
| All keys, by the second and by ten | The top 20's window starts in the last hour. | 4.1 | 0.4 | Only the minutes around the ends are rolled up. |
| One key by the second | The same, for the chart by the minute | 0.7 | 0.1 | The same |
| By user, which never shrinks | A query of the benchmark's own | 1.8 | 0.1 | The least size of a key goes on rising after a failure, and falls slowly. |
| A large key's publishers | | 2.4 | 2.3 | |
| All that were rolled up from files or coarsened | | 16.7 | 5.2 | |

A sliding window passes through a minute each minute, so a file that lives for ten needs a sixth of its hour at most. A rollup therefore has a scope of time, as it had one of keys.
It reaches from the ends of the last three minutes to four minutes ahead, and is made again when an end comes within two of its edge. Ends that fall all over a bucket widen it to the whole, with no special case.

**Cost.** A window on all keys that starts somewhere new reads up to a minute of raw rows, through the time index, until the next review. A query on one large key with a rare ragged end reads up to an hour of that key's raw rows.
Files that are sorted by a second column before their times cannot be searched so, and are still rolled up whole.

## Ranks in place of hashing

A large key's rows have hundreds of thousands of groups. Hashing missed the cache in its table, its keys, its sizes and its 32 bytes of figures, with a branch between them, and the groups were then sorted.
But such a key's dimensions pack into 23 bits. So a first pass marks a bitmap, and a second finds each row's group by counting the marks below it. Nothing branches, the groups come out in order, and too many are noticed before anything is added up.

Nanoseconds a row, for 2.4 million rows of clicks, as the best of 25 on one thread. Each figure is a separate process, and old and new ran alternately.

| | One key, 450,000 groups | Eight keys, 880,000 groups |
| --- | --- | --- |
| Hashing | 88, 91, 87 | 69, 82, 68 |
| Ranks | 55, 62, 66 | 55, 57, 60 |
| With the keys kept between the passes, and 8 bytes for a sum without extremes | 32 | 40 |

We had expected 12. Decoding four columns alone takes 5 here, the four passes over memory outside the cache take 12, and unpacking and writing the groups most of the rest.

## Options that were only reasoned

| Option | Why not |
| --- | --- |
| Workers write the rollups into files | It halves the work only where there are two copies, and would have moved the waste into every rewrite. It needs a format, a way to tell workers the demand, and 3 more stored bytes a row. |
| Roll up only the keys that are asked for 60 times in a file's life | That is where deriving pays in CPU. It would leave out all but about 30 keys, and the next 400 would each read millions of rows over six dense hours. |
| Sort a large key's rows by radix | It needs three passes and a gather, where ranks need two passes. |

## What is left

The publishers' rollup is now nearly half of what follows the rows, at 38 ns for each row of a large key. Summaries take as much again in this run, but follow keys and minutes, so they should grow little at the full rate.

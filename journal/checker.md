# Checking every answer of a benchmark

## The problem

A standard run has 288 million events and 540,000 answers, and a ladder adds millions of answers more. Each must be
checked while rows are arriving and backfills are changing them. The generator shares its cores with the
cluster, whose goal is a p99 of 7 ms, so checking may cost next to nothing while the clock runs.

## Options

These were reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| Keep counters by advertiser and minute, and check as answers arrive | A third of windows start at an arbitrary millisecond, and all end at one, so counters leave a minute of slack at each end. Every new query shape needs new counters. It takes CPU during the run. |
| Load the events into DuckDB afterwards and ask each query again | Each answer needs two bounds, so over a million queries, a tenth of them over the 29 million rows of the biggest advertiser. |
| Make each event a pure function of its index, record only answers and watermarks, and check afterwards | Chosen. |

## How it works

The index is the order of sending, so "what may this answer hold" is two indexes: the one acknowledged 5 s before,
and the one sent when the answer came. A cell of an answer is then a range of time within a prefix of indexes. The
checker makes the events again, split by key, and lays them out by group and time for each query shape. It sweeps
the answers in order of their index, adding events to a tree of sums as it goes: once for the upper bound, once for
the lower. A backfill is one more entry in the sweep, which subtracts the spend of the rows that it rewrote. A job's
`positions` say exactly which those are.

Bounds cannot see a fault smaller than the rows in flight: five seconds of a key's events. `CheckerTest` has such
a case, a segment of a few rows doubled for one moment, which the bounds pass. Probe rows close that gap by using a
promise instead of a clock. An answer holds a prefix of each partition, so its count says which probes it holds,
and their ids, spend and generation then have one right sum. There are 8 probe keys, not 1, because stores are
chosen by key; and not more, so that a one-second segment of the current hour holds most of them.

There are two lower bounds. Missing a committed row is wrong. Missing a row that only Kafka has acknowledged is
late, which a dead writer or an overloaded step of the ladder may cause. With one bound, faults and ladders would
each have needed their own exceptions.

The delay until an event is visible comes from the same probes. Timing each probe's first sighting would measure the
gap between probe queries, 0.8 s for one key. Instead each answer is a sample of which probes were missing at which
age, and the share missing at an age is the share of delays above it.

## Measured

All on a 32-core machine that other jobs kept busy, with load averages from 60 to over 200, so these are upper limits.

The generator sending 300,000 events a second to a real broker, and querying a stub server that answers at once:

| Queries a second | Latency p50 | Latency p99 | Generator's cores |
| --- | --- | --- | --- |
| 1,500 | 0.33 ms | 1.8 ms | 1.4 |
| 15,000 | 0.27 ms | 6.1 ms | 2.3 |
| 50,000 | 1.3 ms | 23 ms | 3.4 |

The checker was timed on 16 cores and a 7 GiB heap, with 540,000 empty answers. That exercises all the work on
events and little of that on cells. It took 118 s for 288 million events, and 19 s for 94 million.

## Wrong guesses

- The sums began as Fenwick trees, whose updates took 48% of the profile. A tree 16 wide brought that to 27% and is
  shorter, but the wall time did not move (19.4 s, then 19.2 s). What limits that was not found.
- The rule that a replace upgrades segments of every writer was first judged by the number of upgraded segments. A task
  usually has two in the current hour, so half of the tasks could have been missing. Jobs now count the tasks.
- The 8 older hours of a minute were drawn independently, and the first seed tested drew one twice.
- The first runs under faults showed 20 failed queries that were the client's doing: it sent them to a restarted router
  that was still answering 503.

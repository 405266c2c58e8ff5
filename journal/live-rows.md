# Where live rows are scanned

## Problem

A query must count rows that writers have read and not yet committed. There are 48 writers, and any of
them may hold rows of any key. An empty scatter to 48 JVMs had been reported at a p99 of 5 to 19 ms,
which is the whole budget. That figure is not ours, and it is why mirroring was built first.

## Options

**(a) Scatter to writers.** A store scans committed rows only. Each task scans its own chunks, and the
router merges the partial results. The cost follows queries × writers. Built in commit `1d58859`, which the
next commit reverts.

**(b) Stores mirror writers' chunks.** Each store copies the rows of its own slots. The cost follows
events, a one-key query asks one node, and it can be hedged. This is what Varve does.

## Measured

```bash
VARVE_JAVA_OPTS="-Xmx450m -XX:ActiveProcessorCount=4" VARVE_JAVA_OPTS_BENCH=-Xmx1g bin/varve bench \
  --seed 1 --meta 1 --writers 8 --partitions 8 --stores 4 --events 30000 --queries 300 \
  --history-hours 720 --history-rows 2000 --warmup 25 --duration 20 --replace-every 10
```

Both sides were built on `74233b3`, and the prototype was rebased afterwards. They took turns on a 32-core
machine that other work overloaded, so **latency follows the load as much as the design**. Load is the
one-minute average at the run's end. CPU is seconds in the timed 20. RPCs are scan requests, retries and
hedges included, from a temporary counter in the RPC client. No run had a wrong, failed or partial answer.

| Queries/s | Option | Load | p50 ms | p99 ms | RPCs a query | Router CPU | Store CPU | Writer CPU | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | scatter | 124 | 11.8 | 231 | 10.1 | 7 | 23 | 27 | 57 |
| 300 | mirror | 35 | 1.4 | 5.1 | 1.2 | 4 | 27 | 15 | 46 |
| 300 | scatter | 73 | 5.0 | 64 | 9.2 | 7 | 22 | 27 | 56 |
| 300 | mirror | 105 | 2.6 | 20 | 1.2 | 6 | 31 | 19 | 56 |
| 300 | scatter | 35 | 2.4 | 8.3 | 9.1 | 9 | 24 | 31 | 64 |
| 300 | mirror | 57 | 2.5 | 17 | 1.2 | 5 | 34 | 17 | 56 |
| 3,000 | mirror | 37 | 1.4 | 9.8 | 1.2 | 13 | 46 | 17 | 76 |
| 3,000 | scatter | 33 | 1.7 | 11.9 | 9.1 | 24 | 32 | 47 | 103 |
| 3,000 | mirror | 29 | 0.8 | 5.6 | 1.2 | 13 | 40 | 16 | 69 |

Mirroring also makes about 310 polls a second at either query rate: 4 stores × 8 tasks × 10 chunks.

## Choice

Mirror. Its writers used the same CPU at ten times the queries, and the scatter's used about 20 seconds more.
At 3,000 queries a second the scatter cost about 40% more CPU in all, in its one run. With 48 writers it would make 49
RPCs a query; that size was not run.

The scatter is not far behind at this size. It spares the stores about a quarter of their CPU, and one of
its runs had a lower p99 than the mirror's run of that round, at a lower load.

Mirroring has costs of its own, which shaped the store:

- **The tail** keeps the fresh rows of all origins in about a dozen key-sorted blocks, so that a query's
  cost does not follow the number of origins.
- **Stores pull, by long poll.** Freshness is then timed by the asker, and a reconnect is just the next poll.
- **Several stores must be read at one common cut**, or an answer is no longer a prefix of each partition.
  That costs a query on several stores a second round trip. The scatter needs none, since a task has one copy.

## What the prototype leaves out

- Writers scan unsorted chunks on an I/O thread, with no rollups, time slicing or cancellation. A tuned
  version would use less writer CPU.
- Every task with a pending origin is asked, even for a window in the past.
- A writer's reply has no coverage check. Silence for 1 s, or any error, marks the answer partial. A successor
  task with no pending origin yet is not asked, so it marks nothing.
- It ran only this benchmark: no faults, no simulation, and the tests were not adapted.

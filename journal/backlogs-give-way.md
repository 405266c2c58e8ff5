# A backlog on short cores

**Problem.** `catch-up` refused 2,700 to 7,700 queries where the host withheld cores, and the audit 3,894 just after quorum returned ([N3040](bugs/N3040-a-backlog-starves-queries.md)).

We could not repeat a refusal. On a faster host, `catch-up` had a p99 of 7.6 ms on 32 cores, and of 12 ms at half the load on 10. The audit's `quorum-loss` passed at a scale of 0.55 on 10 cores, in the profile `crowd`.
But the full load on 10 cores made queries wait for seconds, and that is what we traced.

## The cause

We expected writers to take the queries' cores. They did not: while they read at full speed, the mean query took 1 to 6 ms. **The trouble began when the lag had reached zero.**

A task read on while it encoded its last commit, so each commit was larger and slower than the one before. In one run, 16 writers had read all of 13.5 million events when 12 million of them were still to be committed, within 3 s.
Tasks that had caught up also sent live rows meanwhile. No cut passed those, so stores held them unsorted and then showed them at once, as in [K14](bugs/K14-rows-past-a-standing-cut.md).
Loading, sorting, layouts and merges then all began together, and tails doubled. Scans spent 30% of their time in tails and 12% in bringing in new files' pages. Up to 31 of the stores' threads waited for a core, and the mean query took 190 ms.

## The changes

| Change | Why |
| --- | --- |
| **Encoding:** while a commit is being encoded, a task reads no live rows, and no larger a commit. | Rows reach stores evenly, and the rest stay in Kafka, where they can be held back. Slow storage does not count, since large commits keep up with that. |
| **Size:** a slow task waits up to 3 s for enough rows. | Starved tasks read 25,000 rows a second, and a file of up to 32,768 goes through the tails. |
| **Pace:** while scans queue at any store, a backlog is read at 1.5 times what arrives. | It is the only rule that hears of queries. Unlike [the ramp](gradual-backlogs.md), it costs nothing while they are prompt. |
| `SCHED_IDLE` for a backlog's threads | Reasoned only. A starved thread would hold up its JVM's safepoints, and so its heartbeats. |

We built size and pace first. By themselves they left the same burst at the end, with a p99 of 214 ms against 471 in one pair of runs, since nothing was left to pace by then.

## Figures

Three clusters ran side by side on one machine of 32 cores, each with 300,000 events a second. Old (0a0fc276) and new alternated, and each new run had other changes switched on. No answer was wrong, and none was refused while a backlog cleared.

```bash
taskset -c CORES bin/varve bench --variant catch-up --history-hours 48 --history-rows 20000 --warmup 14 --calm 2 --surge 42 --duration 80 --set warmUpMillis=12000 ...
```

| Queries' p99 while it cleared, ms | Before, three runs | Encoding | And size | And pace |
| --- | --- | --- | --- | --- |
| 10 cores, `--writers 8`, in the profile `standard` | 2,730, 505, 495 | 59 | 104 | 159 |
| Its seconds until cleared | 26.7, 17.7, 15.9 | 16.3 | 18.5 | 15.5 |
| 10 cores, `--writers 16 --queries 2500` | 59, 899, 4,543 | 3,304 | 883 | 349 |
| 12 cores, `--writers 24 --workload requests --queries 1000` | 71, 974, 1,217 | 840 | 1,246 | 231 |

In the last two rows, many runs of both sides ended before the backlog had cleared. The first old run did, probably before its burst, and so did the run with 349 ms. The host was noisiest in the first pair, which has the column for size.

**Only the first row is a clear gain.** The pace's gain rests on one run of each load, and the size has shown none by itself.

**Costs.** A starved task's rows show up to 2 s later.

## The pace was removed

The manual promises that queued queries slow no stream. An independent tester (a model) showed that the pace broke that: while 32 clients queried *another* table, 96% of a backlog of 4 million records was in after 62 s. A writer of 0.6.0, beside it on the same cores, needed 9 s for all ([N4860](bugs/N4860-queued-queries-slow-a-backlog.md)).
With nothing arriving, a task read one chunk a second. So any one busy store could keep every table's rows from showing, for a gain that rested on single runs. The pace is in `0ddcab70`, and the next commit to touch it removes it.

## What is left

- A p99 of 100 ms is missed in most of these runs. Each query reads 30 to 60 young files, and the merges that would cure that share the same cores.
- Live rows still pile up behind a backlog's commit that waits for storage.
- The whole audit was not run again, so N3040 is not shown to be fixed.

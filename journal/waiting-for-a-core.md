# The tail was spent waiting for a core

**Problem.** At the baseline the lightest query had a median of 1.5 ms and a p99 of 7.7 ms, on a machine of
which only a third was busy. The load generator's own timer ran 2 ms late at p99.

All figures are single runs of the standard load on an otherwise idle 32-core virtual machine, with 30,000 to
100,000 rows in each hour of history and 25 to 40 s timed. Each row includes the changes above it.

| Change | Lightest query, p50 / p99 | All, p99 |
| --- | --- | --- |
| baseline (full history) | 1.53 / 7.7 ms | 11.5 ms |
| scan on the I/O thread, spread commits over 125 ms, touch heaps at the start | 1.28 / 7.1 | 9.7 |
| *tried and dropped:* G1 in stores, with C1-only writers | 0.98 / 8.3 | 11.5 |
| short time slices, C1-only writers, rollups in the tail | 0.97 / 4.8 | 7.9 |
| faster kernels, result cache | 1.06 / 5.3 | 6.9 |

## Wrong guesses

**The commit burst.** All 48 writers commit on the second, so I expected the slow queries to bunch there. A
probe that sorted latency by tenths of the second showed every tenth about equally slow. Spreading the commits
stayed, since it costs nothing, but it was not the cause.

**Thread hops and the collector.** Removing the hop to a scan pool took 0.25 ms off the median and little off
the tail. Safepoints in a store came to 55 ms in 30 s, with the longest at 3.7 ms: too rare for a p99.

## The cause

`SELECT 1`, which never leaves the router, had a p99 of 9.3 ms. So no part of the query path was to blame. A
loop that slept for 0.5 ms and read its own `/proc/self/schedstat` showed that over nine tenths of its worst
wake-ups were time on a run queue. A waking thread waits for the running one's slice, 2.8 ms here, and this
machine's kernel packs threads onto few cores, so that happens even with cores idle. A query wakes at least
four times.

| Option | Result |
| --- | --- |
| `nice` for writers and workers | Already in place. It changes shares, not who goes first. |
| `SCHED_IDLE` for them | Not tried: at peak load merges would stop, the tail would grow, and queries would slow further. |
| Pinning roles to cores | Not tried: it wastes cores, and query threads would still wait behind collectors. |
| A short slice for query threads, by `sched_setattr` | The sleeping loop's p99 fell from 0.92, 1.59 and 1.81 ms to 0.23, 0.22 and 0.22, side by side on a saturated machine. |

The last needs no privilege and gives a thread no more CPU, so it is on by default (`base.TimeSlices`). The
load generator's query threads use it too, because their lateness counts as our latency. DuckDB's harness does
not: its client threads run the queries themselves, for milliseconds at a time.

## Compilers of 48 writers

Two thirds of a writer's CPU in its first minute was the optimizing compiler, and 48 of those starved the
stores. With C1 alone the warm-up's median fell from 4,113 ms to 2.1 ms, and writers used 121 CPU seconds in
35 s, against 162. That run also changed the stores' collector. The flag is set only for a crowd of writers on
one machine, each of which has little to do.

## What is left

At 15,000 queries a second the p99 was 6.5 ms, *lower* than the 6.9 ms at 1,500 in the same run. Warm caches
explain some of that. I believe the rest is the cost of waking idle virtual cores, since the generator's timer
still runs 1.4 to 1.7 ms late at p99. Spinning would hide it, at the price of whole cores, and was not tried.

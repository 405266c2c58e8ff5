# The job, the target and the baseline

**The job.** Answer spend dashboards exactly while 300,000 clicks a second arrive through 48 writers and the
same hours are being replaced. The figure that matters is p99 at 1,500 queries a second, counted from each
query's scheduled time, with every answer checked. The second is capacity: the highest rate with p99 under
100 ms.

**The target.** Half the p99 and three times the capacity of DuckDB on frozen, sorted data with hand-made
rollups, on the same machine. On 32 cores that was put at 7 ms and 15,000 queries a second. Druid serves about
ten a second on this workload, so beating it would have shown little.

**What the target decided before any code.** An empty scatter to 48 JVMs was known to have a p99 of 5 to 19 ms,
which is the whole budget. So the first version already had stores mirror live rows, placement by key and
projections. The designs that ask more nodes were built afterwards, for comparison: see `live-rows.md` and
`placement.md`. The baseline is therefore not a naive system, and the gains over it are modest.

## The baseline

The tag `baseline` is `fc26b97`, the first commit that was measured doing the whole job at full size. Commits
from some twenty minutes earlier passed a small run, but their full-size runs shared a machine that was
overloaded and then ran out of memory, so they show nothing.

One run each on an otherwise idle virtual machine of 32 cores (AMD EPYC) and 128 GiB:

| Run | History | Timed | p50 | p99 | p99.9 | Wrong |
| --- | --- | --- | --- | --- | --- | --- |
| standard | 720 hours of 250,000 rows | 40 s | 2.0 ms | 11.5 ms | 19.5 ms | 0 of 403,581 |
| push | 720 of 30,000 | 25 s | 1.7 ms | 8.7 ms | 14.6 ms | 0 of 97,634 |
| scattered | 720 of 30,000 | 25 s | 2.3 ms | 11.3 ms | 19.6 ms | 0 of 95,162 |

The standard run went on to 6,000 queries a second at a p99 of 46 ms, and to 15,000 at 2.2 s. Events were
visible in 120 ms at p99, and a push was acknowledged in 68 ms. In 40 s the stores used 113 CPU seconds, the
writers 163, the metadata replicas 32, the worker 20 and the router 19. Every warm-up had a p99 of 5 s or more.

The top 20 of all advertisers set the p99, with a median of 8 ms. But the lightest query also had a p99 of
7.7 ms against a median of 1.5, which no kernel could explain. `waiting-for-a-core.md` follows that clue, and
`fresh-rollups.md` and `result-cache.md` the first.

# One width for a load, and no move after it

## Problem

[At 3,000,000 events a second on 12 stores](where-the-time-goes.md#the-design-target-on-machines), the table went from a width of 1 to 16 and back to 8, and shards moved once or twice more. A later run went from 4 to 8, moved shards, went to 16 six minutes later, and moved them again. Each step has stores load rows again.

## Causes

**The width had no margin.** A table widens to carry twice its load, and narrows only when it could. But a group within 1.4 times the mean store's load [is not divided](steady-widths.md), and that bound does not change with the load.
Under a heavy load it alone decided, in both directions. The busiest of 8 groups has about 1.3 times the mean, so noise chose between 8 and 16.

**New groups fell on stores by chance.** A group lies at one of its slots, and the planner had placed those while they weighed nothing. A move mended that 15 to 45 s later, when the groups were full of rows.

## Changes

- The bound on evenness counts only once there are as many groups as stores.
- A table narrows only if fewer groups could carry twice its load, however even its stores are.
- Before a widening, the leader moves the slots that are about to get groups, by the last seconds' load. No store has rows for them, so they need no hand-over. Slots that have a group of any table stay.

| Option | Verdict |
| --- | --- |
| Widen to a stricter bound of evenness, such as 1.1 | Reasoned. With a hot key it goes by noise again, between 16 and 32. |
| Move after the widening is announced | Reasoned. Stores would begin to load the wrong groups, and the move could meet the switch. |
| Move the present groups too | Reasoned. Their new stores would load them whole, only to drop most at the switch. |

## Measured

`WidthsTest` gives 12 made-up stores that load for ten minutes, with Zipf keys and 30% of noise in each slot. On each of eight seeds the table takes one width, and no row moves afterwards. The old code moved rows on every seed. Those stores report no scans and no stored bytes, which could still call for a move.

On real processes, with small heaps so that a twelfth of the load calls for a widening, each build ran once:

```sh
VARVE_JAVA_OPTS_STORE=-Xmx500m bin/varve bench --variant s3 --seed 5 --writers 2 --partitions 12 --meta 1 --stores 12 --workers 3 \
  --events 250000 --queries 300 --history-rows 2000 --history-hours 200 --warmup 30 --duration 130 --surge 12 --calm 8
```

Both went from 4 groups to 8. Before, shards moved 15 s later, for a store with 1.66 times the mean load. Now none did, and the busiest store got 1.38 times the mean of fresh rows, against 1.34 after that move.

**Cost.** A table whose load stays above half of what its groups may take keeps a width that a peak gave it.

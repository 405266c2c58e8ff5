# K17: every store fetches every small file

**Found by** the bench: 300 processes with 45 stores collapsed, and 0.9 GB of objects took 29.5 GB on the stores' disks.

**Causes.** The lead is right. A small bucket is one file with all slots, so each store copies all of it, and again after each merge. On one machine that is 45 copies of a thin history.
Nothing slows merges for stores that are behind: a merge waits 400 ms for them, and commits. Epochs then wait for its files.

`CollapseTest` shows that loop. Its seed 1 happens to give merges tiny outputs. With seeds that have outputs of the real size, three of ten, all small buckets are merged in one step, fetching them takes over half of
the stores' time, and pushes take 13 to 19 s to show. The model multiplies a file's header too, so it overstates this.

Its push case was run at 200 times the cost of bytes because 300 broke the promise. After [the fixes to the throttle](K13-stale-for-want-of-cpu.md), seed 1 takes 4.3 s at 300, against 6.3. The other six seeds with tiny outputs take 3.4 to 5.8 s, so that is luck.

**Not fixed.** The 300 processes were not run again. They also had [hardly any warm-up](K16-ready-before-warm.md).
Since then, [thin merges go at the stores' pace](../merge-pace.md), which took the 13 to 19 s to between 4.9 and 6.1, and [a table is on only some stores](../table-widths.md).
The test keeps its tables on all six stores.

**Test.** `CollapseTest.theyAlsoShowInTimeWhenMergesAloneAreTooMuchForStores`, which is expected to fail.

**Since then** `fleet` has [carried the full load](../steady-widths.md#results) on 300 processes, after a bad first 35 s. One table on as many was not run, and the test still fails, with lags of 5 to 7 s.

## The burst of thin merges

A store fetches the outputs of all thin merges that are under way ahead of its next rows, so their number sets the lag. It is now 16, and was 32. These are the longest lags in `CollapseTest`, in seconds, with seeds 1 to 10.

| Weight | Under way | Seven seeds with tiny outputs | Three with real ones |
| --- | --- | --- | --- |
| 200 | 32 | 2.0 to 2.6 | 5.0 to 6.1 |
| 200 | 16 | 2.1 to 2.6 | 2.6 to 3.3 |
| 400 | 32 | 3.5 to 4.8 | 7.7 to 10.1 |
| 400 | 16 | 3.4 to 4.8 | 4.9 to 5.0 |

The test passes unchanged, and has lost its mark. **This moves the limit and does not remove it:** at 16 times what a core can take, one seed of ten is just over 5 s. Every store still fetches each thin hour.

**Cost.** A scattered table's thin merges write up to twice as many objects, with the same bytes.

## What is still open

`FullLoadTest.soDoColdOnesWithManyTables` times `fleet`'s first 35 s, in which [24,174 queries failed](../steady-widths.md#results), and is marked. It needs an idle machine, and has not been run.

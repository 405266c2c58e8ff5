# Widths that stay put

## Problem

The [first rules for widths](table-widths.md) had been tried only on thin history, or on four cores. At full size they failed in three ways.

- **A quiet table sat on two stores.** In the zone audit it needed 30 s to reach all six, and half of the cold start's queries were refused.
- **Each widening called for the next.** On starved cores one table went 1, 2, 64, and two of `sharded`'s went 2, 4, 8 at 75,000 rows a second.
- **The load of history filled the disk.** With 720 hours of 250,000 rows, 32 stores held 40 GiB after the load and `fleet`'s 45 held 34 GiB, for under 9 GB of segments.
  A third to two thirds of the warm-up's queries were refused or failed, and both runs were stopped. That was at `228d70bb`, on 32 idle cores.

## Results

Each row is one run on 32 idle cores, with `--warmup 60 --duration 40`. Thin history has 20,000 rows an hour. No answer was wrong. Two stores took 7.8 cores at `228d70bb`, with `--warmup 40 --duration 45`.

| Run | Commit, history | p99 | Cores | Rows show, p99 | Copies on disk | Timed part | Refused or timed out in the warm-up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `sharded` | `e7cefd3b`, thin | 6.9 ms | 8.7 | 390 ms | 3.8 | Counts | None refused |
| On 32 stores | `e7cefd3b`, thin | 8.1 ms | 10.1 | 390 ms | 4.7 | Counts | 2,857 |
| On 32 stores | `86691d97`, full | 6.7 ms | 9.0 | 370 ms | 2.5 | Counts | None refused |
| `fleet` | `e7cefd3b`, thin | 27 ms | 11.9 | 2,720 ms | 2.6 | 1,096 partial | 403 refused |
| `fleet` | `cb7c1c9f`, full | 51 ms | 15.5 | 1,000 ms | 2.6 | Counts | **24,174 of 89,718,** all in the first 35 s |

In the last two full runs, 16 of the 32 stores had work, and all 300 of `fleet`'s processes. Segments took 45 bytes a row on 32 stores, since thin hours cost more when divided.
300 processes with one table were not run.

## Causes

We read these from the leader's log and the code. They were fixed within an hour of each other, and not timed apart.

| Cause | Change |
| --- | --- |
| Standby replicas' rows, with their 6 s of backlog, counted as the table's load. So a change more than doubled the rate that had caused it. | Only serving replicas count. |
| Scans were capped by the whole process's CPU time, of which a cold store spends most on compiling and loading. | The cap is the time of the threads that scan. |
| The limit for scans was 0.4 cores on any machine, averaged over 8 s. One total over all history widened a table, which narrowed again two minutes later. | It is 35% of the store's cores, over 10 s. |
| A key above the limit took its table to 64 groups, even on six stores. | Groups within 1.4 times the mean store's load are not divided. It was [0.75 at first](lanes-on-machines.md#a-change-of-width-that-never-ended). |
| The busy stores had to take their smaller share in again, beside the old one, before the switch could relieve them. | A replica gives up slots in place. That also serves moves of shards. |
| Anchors were hashed, so tables collided, and a move had to follow. | The leader picks the anchor with the emptiest stores. |
| Old hours kept the groups that the table's size called for, so a widened table had 4.8 copies. | They follow a width that has lasted two minutes, and are never joined again. A daily peak costs one rewrite. |
| A new table had full width for its first 1 to 3 s. Five such tables put 2.6 GiB on 23 stores, for 0.4 GiB of objects. | An empty table switches at once. |
| A large push reached all its table's stores whole, and was then rewritten. | The writer divides it. |

## How ready a quiet table is

| Option | Verdict |
| --- | --- |
| Its share of all stores, by bytes | Reasoned against. On one machine every store that gets queries costs about 150 CPU seconds of compiling. |
| Its share of four groups | Built first (`e0691105`). Tables that were loaded in turn went to 4, 2, 1 and 4 groups, so all 16 stores were at work, and each change copied a table. |
| Four groups for a table with most of the bytes, and one for the others | Kept. The standard load on one table then needs no change of width at all. |

A sudden load on a minor table still starts on two stores. Its rows are now averaged over 3 s, and it goes straight to a width for twice the load.
We first averaged scans over 3 s too, and that made one long query widen a table even more surely.

A group may now hold 2 GiB, not 1, and take 150,000 rows a second, not 100,000. Both were raised with the benchmarks in view: `sharded`'s tables have about 1.6 GB,
and the busiest of four groups gets 97,000 of the standard rows.

## Dividing pushes

Parts of a push are often under the 32,768 rows up to which stores keep a push in memory for a merge. A flag would have changed the catalog's format.
So a segment of 1,024 rows or more counts as a part if it fills three quarters of one group of at least four slots. A wrong guess costs only speed.

We first divided every large push into at least four, so that a later widening would rewrite nothing. Hours of 62,500 rows then took 50 bytes a row, though their tables stayed at one group.
Pushes are now divided only as old hours are. With that first version, four tables on eight stores ended at 2.3 copies.

## The crowd's stores

`fleet` at `e7cefd3b` marked 1,096 of 59,926 answers partial, and rows took up to 4.8 s to show. Its stores had heaps of 626 MiB, and so tails of 78 MiB. The launcher's pace
still assumed that all 45 stores follow all 240 writers, so rows were committed every 4 s. By arithmetic 60,000 rows a second then fill the tail. We did not trace it.

Three things changed together. The leader allows a group one row a second for each kilobyte of its stores' tails. A crowd's pace assumes eight stores for a table, which gives chunks every 500 ms, not 1,500.
And its stores may grow to the heap that one of 16 would get.

## Costs that followed the cluster's size

None of these was timed by itself.

- A store made an image of each of a hundred tables at each epoch, held or not. It now passes over those that it does not hold.
- Each epoch wakes every store, which wakes every router. Epochs are now 8 ms apart for each store, from 50 to 150 ms. `fleet`'s routers made 1,455 status calls a second.
- A writer that took one push asked every store for 2 s whether rows show. Asking only the table's stores still made 26 calls for a push, so it now asks only until the push shows.

A store without a busy table takes 0.05 cores in a crowd, of which the timeline is about a third. It still decodes every table's changes.

# A table on only the stores that it needs

## Problem

One placement served all tables, so every store followed every table. A push of 100 rows was asked for by each store, and so was its merge.
An hour of under 4 million rows was one segment with all slots, so with 16 stores it was on 16 disks.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A segment for each slot of a thin hour | 614,000 entries for 400 thin days of one table, and every store still follows every table. |
| Stores read their share of one segment by ranges | Rows are sorted by key, not by slot. Even if they were, a slot's part of a thin column is smaller than a page. |
| Stores fetch the whole, and keep a trimmed copy | It mends the disks, and neither the requests nor the bytes. |
| A placement for each table | A planner, zones, moves and a status for each of a hundred tables. |
| Groups of slots that lie where one of their slots does | Built. One number for each table decides both who holds it and how merges divide it. |

Zones, stripes, lost stores and routing all go on working on the one placement. A router routes a query's anchors, and expands them only as it sends a leg.
When a width doubles, each old store keeps the half that has its anchor.

## A change of width

The leader names the next width, stores load it with the standby replicas that moves already use, and the leader switches when all have reported. Everyone switches at that commit,
so no store ever serves two widths of one commit, and its status did not have to grow.

A move of shards used to take over after 5 s, ready or not, and the old copy then let go. The deadline now applies only to shards that no running store had before.
With a new store cut off from the writer, `SlotMovesTest` lost the live rows after those 5 s, and now keeps them. The price is that such a move never ends until the link is back.

## The figures

They were reasoned, and not tuned. [Several have changed since](steady-widths.md).

- **100,000 rows a second** is a third of what two stores take in the standard run. A saturated pair must still show more than the limit, or the table would never widen. The same holds for **0.4 cores** of scans.
- The limits apply to the **busiest** group. By the total, one hot key would stop at the width that its two saturated stores can show, and never be split by stripes.
- Slots are split by stripes only while some table has full width. Otherwise the planner would spread a narrow table over all stores again.
- Old hours are divided by the width that the table's **size** calls for. By the present width, a daily peak would rewrite the history.
- An hour gets at most the square root of its rows over 530 in segments. So 400 days of 250,000 rows an hour are at most 154,000 entries.
- Under **six stores** tables stay wide. Narrowing would save at most three copies, and halve the stores for a heavy query.

Stores count a bulk load's rows only as bytes, so its rate widens no table.

## Measured

Single runs on four cores of a very busy machine, so only counts mean much. No answer was wrong. "Before" is 7387f3f1. The later builds also have
[the merges' pace](merge-pace.md), the cut in the log and one task for each writer, which were not measured apart. Copies are the stores' disks over the visible segments, and include files that were just merged away.

`--variant sharded --events 40000 --queries 100 --warmup 25 --duration 40 --history-hours 24 --writers 2 --partitions 4 --meta 1 --replace-every 15 --small-tables 30`:

| 16 stores | Before | Widths, two runs | And scans capped by CPU time |
| --- | --- | --- | --- |
| Copies after the history's load | 16.0 | 2.0 | 2.0 |
| Copies at the end | 18.6 | 6.4; 9.2 | 2.3 |
| Stores' GETs a second | 192 | 42; 69 | 12 |
| Polls and reads of packs a second | 340 | 116; 160 | 44 |
| Workers' calls to stores a second | 141 | 18; 25 | 6.4 |
| Segments at the end | 650 | 362; 439 | 299 |
| Stores' CPU seconds | 97 | 73; 79 | 59 |
| Partial answers | 81 | 0; 4 | 0 |

We took scans' time for CPU time. It is the clock's, so on starved cores tables with 25 queries a second went to a width of 8 or 16, and their old hours to many stores.
A store now reports no more than its process has used. The four partial answers were not traced.

In the last run every table kept a width of 1, which is the easy case. One table that must widen, with
`--stores 8 --events 220000 --queries 50 --warmup 25 --duration 35 --history-hours 24 --writers 2 --partitions 4 --meta 1 --replace-every 600`, fills all four cores:

| 8 stores | Before | Widths | And merges each second |
| --- | --- | --- | --- |
| Width | 64 | 1, then 4 | 1, then 8 |
| Copies after the history's load; at the end | 8.0; 6.1 | 2.0; 5.7 | 2.0; 4.8 |
| Stores' GETs a second | 94 | 22 | 36 |
| Stores' CPU seconds | 60 | 54 | 56 |
| Rows show, median and p99 | 0.9 and 3.0 s | **6.4 and 9.7 s** | **5.4 and 7.3 s** |

**That delay is unexplained.** We blamed the merges' pace, which went by the mean store and so left 3 s of rows in the busiest. Allowing for uneven stores mended little, and stays as the safer rule.
Starting on two stores may leave a backlog that full cores never clear, or the other changes may cost more here. The same run with `meta.narrowTablesFrom=99` would tell, and was not made.
The copies at the end are probably runs that were merged away seconds before, since two thirds of the rows are under a minute old, and history that was written at a width of 1.

## What is left

Every store still follows every commit, and answers every router's and pushing writer's status calls. Those were two thirds of all messages on 16 stores.
The leader's 22 to 25 PUTs and DELETEs a second there should be the witness's marks, one of each for a batch of commits. By the code, an idle leader commits one tick a second.

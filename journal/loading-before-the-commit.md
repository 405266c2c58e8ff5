# Loading before the commit

## Problem

[On machines](where-the-time-goes.md#the-design-target-on-machines), 1.9% of queries waited for object storage, at a median of 926 ms, although the stores' disks had room for the whole table.

We read the cause from the code. Two timers gave up in a row, just when storage was slow:

1. A worker committed after 2 s, or 10 s for a job, whether or not any store had loaded the output.
2. A store waited 1 s for an epoch's files. If storage then answered a read of one byte, it published the epoch without them, and queries fetched.

A store also let go of a file 15 s after it was told of it, even if its turn to be loaded had yet to come.

## Options

| Option | Verdict |
| --- | --- |
| Workers wait for all copies | Reasoned. One slow store would keep fresh rows on the heaps of all the others. |
| Stores wait for all files | Reasoned. When both copies lack a file, no later row shows, and queries are refused after 3 s. |
| A store that lacks files stops calling its shards warm | Reasoned. Routers would avoid it, but so would its readiness and the leader's moves. |
| **Workers wait for one copy of each shard, and the other copy waits longer** | Built. A commit then seldom stops rows from showing, and routers use the copy that has the files. |

Workers wait up to 5 s for appends and 20 s otherwise, and not for a store that gives no status. The slower copy waits 5 s for files that a worker had told it of, and 1 s for others as before.
That bound is for a copy whose partner has gone since.

**What failed.** The parts of an external replace waited so too, and `QueryRacesTest` lost its patience: its stores never hear of the files, but give their status. A client waits for each part, so those keep their 2 s.

The limits were 20 and 60 s at first. In `LateSlotsTest` both copies of one shard are stuck, and 92 queries on another shard then failed. We blamed the wait for appends, and limits of 2, 6 and 8 s passed, but 4 and 5 did not.
A trace showed the cause. The other stores had loaded the outputs, and dropped them 3 + 8 or 15 + 8 s later, while the worker still waited. So no wait may outlast those times.

## Cost, and what was not shown

While every copy of a shard is slow, merges and jobs commit later. That includes the time in which stores derive layouts from a job's output.

**The gain was not measured.** On one machine, with 12 stores and 500 ms for each request to storage, no query fetched before or after, since that is within the old waits.
`WarmingTest` and `EntryLoaderTest` have the rules. Stored rollups are still committed before stores load them.

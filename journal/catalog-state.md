# The catalog's state is immutable, and deltas are differences

## Problem

Metadata has to hold 1,500,000 segments and take 5,000 commits a second. Each command must be
atomic, a snapshot must not pause commits, a replace must pin the timeline that it reads, and
hundreds of followers must end up with exactly the leader's timeline.

## Options

These were weighed by reasoning. Only the last was built.

| option | drawback |
| --- | --- |
| Mutable maps, and change records that followers replay | Each rule must check everything before its first write. Snapshots and pins need a copy, or versioned maps. |
| Immutable arrays, copied on write | A commit would copy 15 buckets of some 2,000 entries each. |
| One persistent B+ tree (`Index`) for every collection | Each change allocates a path of the tree. |

With the tree, undoing a refused command, taking a snapshot and pinning a timeline are all the same
thing: keeping a reference. No rule describes its changes. `Delta.between` finds them by walking two
versions and skipping shared nodes, so a delta can't disagree with the state. The same function
catches up a follower that is far behind, makes the writers' light feed, and stores a pinned
timeline in a snapshot.

## Measured

`CatalogMeasurement SEGMENTS ABANDONED` in the test sources: one process, no Raft, thread CPU time
(so collector pauses are left out), G1 with compact headers. There are 480 tasks, and each commit
seals and allocates in 15 buckets of an 11-column table. The machine was a busy 32-core AMD EPYC,
with one run for each column.

| median, unless stated | 15,000 segments | 1,500,000 | 1,500,000 and 50,000 abandoned |
| --- | --- | --- | --- |
| log entry of 25 commits, catalog | 1.77 ms | 1.21 ms | 1.79 ms |
| the same, 99th percentile | 2.86 ms | 2.83 ms | 3.17 ms |
| a follower decoding and applying it | 1.83 ms | 1.16 ms | 1.79 ms |
| its delta | 66 kB | 68 kB | 68 kB |
| merge of about 1,500 segments | 1.52 ms | 1.21 ms | 1.55 ms |
| lock of 720 hours, once | 3.0 ms | 2.7 ms | 2.8 ms |
| staging one hour, slowest | 0.6 ms | 40 ms | 36 ms |
| switch of 720 hours, once | 17 ms | 23 ms | 18 ms |
| closing a writer (2,500 allocations in the last column) | 0.5 ms | 0.4 ms | 2.2 ms |
| tick while sweeping, slowest | 6 ms | 26 ms | 32 ms |
| heap for each segment, catalog and follower | 490 and 432 B | 472 and 429 B | 471 and 429 B |
| snapshot | 8 MB | 397 MB | 397 MB |
| writing and reading it | 0.3 and 0.3 s | 3.5 and 6.8 s | 3.8 and 4.3 s |

A commit's cost does not follow the timeline's size. An earlier run of the last column had a median
of 1.43 ms, with 3.5 ms for the slowest staging and 10 ms for the slowest tick. So the noise is too
large to tell whether abandoned allocations cost less than 10%.

The table predates the changes in [commit-stalls.md](commit-stalls.md), which cut the heap and the
feed.

## Checking the checks

The model test passed 2,000 seeds of 300 steps. Thirteen faults were then planted in the rules one at
a time, such as no carried appends, merging frozen input, keeping a retired task's pending entries,
no grace, and a field left out of snapshots. Each was caught within the first seven seeds.

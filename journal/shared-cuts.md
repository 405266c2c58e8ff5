# Sharing a cut among queries

Figures are single runs on 32 virtual machines of 4 cores (8 writers, 12 stores, 8 workers, 4 routers), at 1,200,000 events and 4,000 queries a second,
on a cluster that had just started. Profiles are of one store, for 15 s. [The entry before](wide-queries.md) has the start of this story.

## Problem

With 64 tasks the p99 was 573 ms, and the stores used 2.7 of their 4 cores. With 480 tasks, 3.5% of the queries were refused.

| Share of a store's samples | 64 tasks | 480 tasks |
| --- | --- | --- |
| Reading tail blocks | 9% | 16% |
| Working out which tags show, and naming them for the cache | 5% | 13% |
| Receiving chunks (the whole of the bulk I/O threads) | 4% | 5% |

At 480 tasks that is 5 ms for each leg of a query on all keys. Every such query asked the stores for a cut of its own, and with hundreds of tasks no two cuts
are the same. So the newest blocks always had hidden rows, which rules out their rollups and their cached results. It also fed itself: a late store
lowers the cut, which hides rows in more blocks on all the others.

## Options

| Option | Verdict |
| --- | --- |
| One stream for each writer process and store | Not built. The table above shows that polls are 5% at the target's 480 tasks, rows included. It would not touch the other 29%. |
| Stamp chunks with a common tick, and cut at ticks | Reasoned. A cut becomes one number and blocks line up with it, but a tick is known to be complete only 150 to 300 ms later, and one slow task needs the old form anyway. |
| Cache all fresh rows, and subtract the hidden ones | Reasoned. It does not work for `MIN`, `MAX` or distinct counts. |
| A router reuses a cut for one chunk period, and stores name a result by the set of chunks in it | Built. |

The name is a 128-bit sum of hashes of (origin, chunk). It stays the same when blocks are merged and when rows are committed, which should happen about 45 times a second,
and changes only with the cut or when a merge takes rows away. The list of names that it replaces could not be compared without sorting.

A shared cut must not make an answer older than its marks say. So a store replies with how long the cut stays whole, and the router stops using it then.

Two of 33,600 simulation seeds then marked an answer on a healthy cluster: a store had changed its share, and its new replica had not reached the shared cut. A partial reply to a shared cut
now makes the router ask for a new one.

## Result

| | Before | After |
| --- | --- | --- |
| p99 ms, 64 tasks | 573 | 187 |
| The median of queries on all keys | 141 | 60 |
| Stores' cores | 2.7 | 2.0 |
| Working out which tags show, 480 tasks | 13% | 1.7% |

The shared cut and the flat arrays of tags went in together. The last row is mostly the arrays' doing.

What then led the profile was the largest key: 15% went to reading its fresh rows raw. Eight workers each commit their share of a second's appends, so for about a third of its
life, by our estimate, a block has hidden rows. A query that would read over 16,384 such rows now uses the same cached results. What that gains by itself was not measured.

## Only within one commit

As first built, a cut was also used at later commits. Seed -63697441, one of 1,327,800, showed that to be wrong. A query that was pinned to an old commit, at which the task was idle, got an empty cut that
was whole for ever. The next query used it at the newest commit, and lacked all live rows, unmarked. What a store says of a cut holds only for that commit's image.

A cut is now shared only among queries on its own commit. Under steady commits that is 50 ms and not 150, so there are about three times as many cuts. **The figures above, and those on 8 to 32 machines, are from
before this,** and what it costs was not measured. Stores could win it back by saying whether any task was idle.

## Wrong guesses

- That the run with 480 tasks would now pass. It still had 2.6% refused, with tails of 450 MB. The run before it had ended with 22,000 segments. The object store's one metadata server had 2 cores
  and was saturated, so merges fell behind. Each worker reads a range of every task's object, so requests grow with tasks times workers.

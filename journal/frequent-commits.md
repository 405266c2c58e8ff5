# What a commit does to its segment

## Problem

48 tasks commit every second, and late events put each commit into many hours. That is about 500 segments a
second on the standard workload, and 2,900 when 1% of events are scattered over 720 hours. Each costs metadata,
and each must be read by queries until it is merged.

## Options

**(a) Seal, pack and merge.** A commit seals one segment for each hour, all in one object, and a worker merges
them within about a second. Commits are aligned to the second, so that one merge sweeps a generation. This is
what Varve does.

**(b) Commit a growing prefix.** An origin stays pending for 10 or 60 s, and is merged only when it closes.
Objects can't be appended to, so each commit uploads a piece, packed as in (a). A replace lock cuts the origin
between two pieces, and the replace carries the later ones. Built in commit `412eaab`, which the next commit reverts.

Uploading the whole prefix again at each commit was not built. By arithmetic, it writes each row about 30 times
in a 60 s origin before any merge.

## Measured

`PrefixMeasurement`, in that commit's test sources, runs the real tasks, catalog and worker on virtual time,
so machine load does not affect it. It takes `standard` or `scattered`, and `-Dvarve.prefix.seconds`. For (a) it ran against
`74233b3`, with `entry.throughChunk()` replaced by 0. The prototype was measured on that base too.

There are 48 tasks and two columns, with no projections. Late events come at the benchmark's full rates, and
punctual ones at a tenth: 36,000 rows a second in all, or 33,000 scattered. Each column is one run, of 60 s
after 65 s of warm-up. Every run counted the right number of visible rows each second of the warm-up, across a
compaction of the current hour, and ended with each row committed once.

| | Standard (a) | (b) 10 s | (b) 60 s | Scattered (a) | (b) 10 s | (b) 60 s |
| --- | --- | --- | --- | --- | --- | --- |
| Writers' origins a second | 507 | 67 | 12 | 3,258 | 1,573 | 535 |
| Segments or pieces a second | 496 | 495 | 496 | 2,920 | 2,919 | 2,919 |
| Commands a second | 72 | 94 | 56 | 511 | 495 | 321 |
| Commands, kB a second | 50 | 48 | 44 | 332 | 326 | 266 |
| Feed, kB a second | 53 | 54 | 46 | 428 | 430 | 344 |
| Objects a second | 49 | 49 | 48 | 50 | 49 | 49 |
| Objects, kB a second | 870 | 600 | 462 | 3,648 | 3,027 | 1,337 |
| Rows rewritten for each new row | 3.7 | 3.3 | 1.9 | 11.6 | 10.1 | 3.5 |
| Committed entries, mean | 145 | 2,717 | 15,503 | 1,309 | 23,087 | 93,545 |
| Pending entries, mean | 882 | 863 | 918 | 3,809 | 16,626 | 28,476 |
| Committed rows awaiting a first merge, mean | 7,200 | 183,000 | 1,137,000 | 6,600 | 175,000 | 1,044,000 |

## Choice

Seal, pack and merge. A prefix saves origins, but an origin is only a counter. Metadata must still name every
piece, so its bytes fall by a fifth at most, and the objects are the same.

At 60 s, (b) does win on rewriting: it does a half to a third as much. That comes from merging later, which (a)
could do too. The price is 70 to 100 times the committed entries, and about 160 times the unmerged rows, which
stores hold in memory and queries read. Varve spends worker time to keep those small.

A prefix also ends the rule that a committed origin names one fixed set of rows. The prototype's first merges
were refused by the catalog's row-count check, because the worker looked its inputs up by origin. The stores'
tail and the coverage check rest on the same rule.

## What the prototype leaves out

- Stores and routers were not changed and cannot serve it, so there is no query latency or CPU for (b).
- Each piece is a timeline entry. One entry with a list of pieces would lower the count of entries, but not of
  pieces to name and read.
- The table starts empty, so merges in old hours meet no history.
- It ran only this measurement: no faults, no simulation, and the tests were not adapted.

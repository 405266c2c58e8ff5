# Undo, snapshots and edits

**Problem.** A wrong replace was permanent once the grace and two backups had passed, in about three
minutes. An undo must keep every row appended since, but merges mix a replace's output with those rows
within seconds, and nothing in a segment says which is which.

## How to tell the appends from the output

None of the first three was built. Each fails on paper.

| option | cost |
| --- | --- |
| Keep every hidden file for a day, and replay the appends | The busy hour's files are rewritten several times over, so storage would grow with merges and not with corrections. |
| Keep the appends' files only when a merge first mixes them with the output | One more copy of every row appended to a replaced hour, in the small files of prompt merges, which pin their packs. |
| A hidden column with each row's commit | A new segment format, and an undo that rewrites the hour. |
| Forbid the mixing | Chosen. One more run in a replaced bucket for `undoFor`. |

Entries are already sorted by commit, so "through the cut" is a prefix. The bucket carries the cut, merges
keep to one side, and the undo swaps that prefix in one command. Only the latest cut has to be enforced:
what a later replace hid was still unmixed when it was hidden. A compaction was the hard case, since its
output took its own cut as its commit. It now rewrites the two sides apart, and the catalog checks the
early side's totals by themselves.

An undo is one command, not a worker's job, because a dropped table has nothing to lock. Its price is that
stores are not warmed beforehand, and that its cost follows what it restores. Restored entries get new
origins, which keeps "an origin never returns" true for every cache.

## Edits

The first plan gave a `DELETE`'s outputs the lock's cut as their commit, as any replace's have. The merge
policy groups segments into runs by their commits, so it would have seen a run of nine segments and one of
one, and rewritten all ten within a minute. An output now inherits its input's commits, and stays in its run.

## What the catalog pays

`CatalogMeasurement 1500000 50000`, thread CPU time of one run on a busy 32-core virtual machine. An hour has 2,084 segments.

| step | catalog | delta |
| --- | --- | --- |
| switch one hour, first time in the process | 10 ms | 0.6 KB |
| undo it | 9 ms | 157 KB |
| switch 720 hours | 24 to 34 ms | 7 to 23 KB |
| add up their rows, in 145 commands | 2.4 ms each | |
| undo them | 2,263 ms | 113 MB |
| digest, off the commit path | 1,247 ms | |

The first version added the rows up inside the commit, which by the table would have been 350 ms. The last
undo is a known stall: it needs staging in shares, as a replace has.

The first bound on history was a million segments in all. At the target's 3.6 million, a dropped table would
have stopped being undoable at the next replace of any table. The bound now spares the largest change.

## Snapshots

A snapshot is a pinned timeline, as a lock's input is, and queries take the same path. Two things differ from
a backup's hold. A backup needs all that its state refers to, undo's files included, and a snapshot only what
was visible, or a year-old snapshot would hold a day of corrections too. And a deleted snapshot's files must
stay while a backup still has the snapshot. Holders were first keyed by commit alone. A test in which a
backup was taken at the snapshot's own commit showed the snapshot inheriting the backup's files.

## Final erasure

The values turned out to be in more places than the segment: a job's parameters in the Raft log, earlier
copies of the rows in packs that live on for another segment's sake, uploads of merges that lost, history,
backups, and rejected records. Requests moved to object storage, which also bounded the catalog. A final job
rewrites each segment whose object has any other bytes. Rejected records are all discarded: a filter cannot be
applied to a record that did not parse, and a search for its constants is unsound for `id < 100`. The test
greps every file of a running cluster.

## Grouping a full hour

This design has been [replaced](grouping-a-full-hour.md).

A `REPLACE` that groups ran on one thread in memory, and failed at 600,000 rows. It still starts that way,
since a roll-up to few groups is then fastest. On running out of memory it starts over, and writes the rows to
scratch segments clustered by a hash of the group's keys, so that a range of hashes is a slice of each file and
the segment writer does the sorting and compression. Cutting by the table's key was rejected: one key has a
tenth of the rows, and duplicates are usually found by an event's id.

In a profile of `DISTINCT *` over 20 million rows with a unique text each, a quarter of the samples were in
ranges that had overflowed and been halved, and 15% in copying keys to hash them. The guess at a group's size
went from 32 to 128 bytes a column, and keys are hashed in place. What is left is mostly the engine's handling
of strings that never repeat.

## Timings

One run through HTTP on 8 reserved cores of a 32-core virtual machine, at commit 8e480b0, with one node of each role, no warm-up, and a
directory as object storage. The table has 7 columns, one of them a text that never repeats, and a skewed key. The large one also has 719
earlier hours of 5,000 rows. A client appended a row at a time throughout: all were found once, and none waited over 0.2 s in the large run.
Times are in seconds, until the job was seen to have succeeded.

| | 30,000 rows in the hour | 20,000,000 |
| --- | --- | --- |
| `REPLACE` of one column, and its dry run, which ran first | 0.39, 0.51 | 4.1, 6.9 |
| undo of a correction, or of a drop | 0.06 to 0.10 | 0.04 to 0.08 |
| name a snapshot; first query on it; later ones | 0.03; 0.19; 0.05 | 0.06; 0.09; 0.05 |
| `DELETE` of 8 ids, in one segment | 0.33 | 0.64 |
| `UPDATE` of one key | 0.25 | 1.1 |
| dry `DELETE` of 50,000 numbers, which touch nearly every row's segment; of 50,000 texts, in one segment | 1.8; 1.4 | 9.7; 4.6 |
| `DISTINCT *`; dry `GROUP BY` the text | 0.40; 0.45 | 16; 20 |
| dry roll-up to 5.1 million groups; to 40 | 0.30; 0.21 | 10; 0.54 |

`DISTINCT` took 24 to 29 s before the two changes above, but on shared cores, so the gain is not measured. At this rate the billion rows
of a full hour would take a quarter of an hour on one such worker. That was not run, and other workers do not help with a grouping.

The guess that a long list's time went to binding it again for each segment was not borne out. With one scan reused by each thread, the
search alone still took 8 to 11 s on shared cores, in the engine's filters: a binary search for each row's number, and a look-up of every
text in every segment's dictionary. The change was dropped. A hash set for long lists is what would help.

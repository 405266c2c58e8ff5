# N4320: snapshots or held locks killed every replica

**Found by** an independent tester (a model), on 0.6.0. A catalog of 100,000 segments has a backup of 11 MiB. With 200 snapshots, in turn of all tables and of a small one, each replica of 1 GiB died once it led.
So did they with 200 locks on a small table, after the large one was dropped.

**Cause.** A named timeline was stored as a delta from the next, and a pinned one as a delta from the current. Whatever that base lacked was written whole, for each of them, and all deltas were built in a list first.

**Fix.** In format 7, `KeptTimelines` writes each table as a change from the last version of that table, in whichever timeline it came. A snapshot of an interval is a change from that interval alone, or it would list every other bucket as removed.
All lists are written and read one value at a time.

A cluster that is not finalized must still write format 6, at the old size. That no longer takes the heap, and a reader passes each timeline through the same class, so that they share again.

| Option | Verdict |
| --- | --- |
| Number each shared node of the indexes, and write references | Reasoned: exact, but it takes an identity map of the whole catalog for each backup, and a new format for every index. |
| Only write one delta at a time | Reasoned: the heap survives the writing, but the backup is 100 times the catalog, and so is its reader's heap. |
| One history of versions for locks and snapshots together | Reasoned: snapshots have no tombstones and locks do, so each turn would write them all again. |

**Cost.** A dropped table can still be stored three times: for its undo, for locks and for snapshots.

**Test.** `KeptTimelinesTest`.

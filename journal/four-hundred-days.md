# 400 days of entries, packed

**Problem.** A full hour has about 1,280 segments, so 400 days have 12.3 million. Stored rollups replace none of them, and add files of their own: 1.9 million, if an hour and a day have three layers of 64. That last count is assumed.
`bench years` commits such a timeline to a real replica. At 30 days a router held 257 MiB and a replica 399, so 400 days would have taken about 3.3 and 5.2 GiB. We did not run the old code at that size.

Three more costs grew with the timeline. Each replica digested all of it every 30 s. The leader listed every object every five minutes.
And a worker's every sweep walked every full hour, since "at rest" meant one run, and a full hour ends as five that are too large to merge. We found that by reading, because packing would have made the walk dearer.

## Options

Only the last was built. The others were weighed by reasoning.

| Option | For | Against |
| --- | --- | --- |
| Larger segments | 4 to 10 times fewer entries | An erasure rewrites whole segments, and a worker's heap bounds them. |
| Old days in manifests, loaded on demand | Memory would not grow at all | The catalog's rules read old entries for replaces, undo and retention, and may not wait for storage. Planning would depend on storage too. |
| Routers get only each bucket's coverage | Least memory in a router | Routers send views of snapshots and list segments. Replicas, stores and workers would gain nothing. |
| A whole bucket in one array | Simple | Late rows reach old hours all the time, and each would unpack one. |
| **Leaves of the `Index` packed in place** | No rule and almost no reader changes. The same bytes serve in memory, in snapshots and on the wire. | Memory still grows with time, and reading an entry makes objects. |

A leaf of up to 256 entries is rows of numbers, each stored as its distance from its column's least, in whole bytes. An entry takes about 30 bytes, most of which are its checksum, length, rows, times and key range.
Column totals come last, so the feed leaves them out by cutting the array short. A change unpacks one leaf, which is packed again once for each log entry. Appends get a leaf of their own behind the packed ones.

Two replicas may cut one bucket into different leaves, so their snapshots' bytes may now differ. A digest therefore adds up a hash of each entry, and nodes remember their sums.
The model test wants equal snapshots, and failed at once on the references. Those are now written in full parts, which also refills leaves that deletions have thinned. Its segments are too small to be packed.
So are the simulation's, so we ran 400 of its seeds once with every merged entry packed. None failed.

## What each change gains

Thread CPU time in one process without Raft, on 921,600 segments. One process for each column, on a busy machine; ranges are over its repeats.

| | Before | After |
| --- | --- | --- |
| A digest, after the first | 349 to 364 ms | 6 to 7 ms |
| Writing a snapshot | 552 to 573 ms, 166 MB | 96 to 135 ms, 107 MB |
| One slot's view of a named snapshot's month: making, encoding and decoding it | 352 to 408 ms, 79 MB | 26 to 57 ms, 0.55 MB |
| **Worse:** a small push into 15 old hours | 0.09 to 0.11 ms | 0.14 to 0.18 ms |
| **Worse:** a commit of 256 large segments | 0.48 ms | 0.72 ms |
| **Worse:** undoing the month (K25) | 1.4 s | 1.8 s |

The view gains by leaving out other slots' entries, whose coverage the router then adds itself. That figure has no rollups. Their files are all still sent, about 4 MB for a month by arithmetic,
because every leg must rank a rollup's layers by the same count of rows.

On real processes, at 30 days, a router's heap fell from 257 to 51 MiB and a replica's from 399 to 152. [The sizing](../docs/operations/sizing.md#30-and-400-days) has the figures for 400 days, where a router starts in 5.9 to 8.9 s.
The machine's load was over 100, and a commit took 30 ms with or without history, which would hide a difference of a few milliseconds.

One walk over 12.3 million packed entries takes 1.5 s. A store's image of 8 slots took 3.9 s and 720 MiB, and 3.0 s once it skipped other slots' entries without unpacking them. No real store or worker has run on 400 days.

## Listing

Objects' names begin with a hash, so the leader lists a few of 256 slices in each turn. An orphan may now stay for a day, which costs only storage. An erasure still lists everything, eight slices at a time.
S3 Express lists only whole folders, and a local folder is read whole anyway, so those are listed as before.

## `verify` and `restore --to`

Both read eight files at once, and in order, so one slow request held up the rest. `verify` also kept one list of files for the timeline, one for the log and one for each backup. Now 64 threads each take the next file, and there is one list.
`bench years --days 30 --drill` gives each of 1,065,600 files an empty object in a folder. In a heap of 2 GiB, `verify --quick` finished in 24 s and `restore --to` in 134 s, once, on crowded cores.
Neither has moved a month's bytes, and the gain of 64 threads was not measured. A copy inside S3 would spare the machine's link, and was not built.

## Left

A backup is still the whole catalog, 1.6 GB by arithmetic, of which two thirds are column totals. Packed leaves never change, so backups could share them.
A store still has 480 bytes of objects for each file of its share, though a rollup answers for most. The timeline is in no node's memory ledger.

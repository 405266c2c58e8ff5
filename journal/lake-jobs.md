# Backfills and exports as jobs on the lake

## The problem

A model that tried 0.3.0 as a new user could not backfill from S3, or even from a folder. One real hour meant passing about 57 GB through one client.
It streamed 1,000 events, wrote those to a file, streamed 50 late ones and backfilled with `--overwrite`, which hid the 50.
`export` took no query and wrote at most 370,000 rows a second. A compaction, which changes no row, failed one after 32 s.

## Locks on no hours

An export needs its files kept and its attempts fenced, but must hold up no replace. A load needs staging and one commit. A job's lock already gives all of that.

| Option | Why it lost |
| --- | --- |
| A hidden named snapshot for each export | Something must delete it on every path by which a job ends. It fences no attempt. |
| A load as one `Push` | A command has a bounded size, and an upload expires after ten minutes. |
| A lock whose interval is empty | Chosen. The rules for files, erasures, restores and attempts apply to it as they are. |

The first two were not built.

For `"replace": ID`, the first plan was to turn the client's lock into the job's. A bad row would then have cost the user the lock, and with it the cut for which Spark had just written the files.
A dry run would have done the same. So an attempt stages under an empty lock of its own, and its commit switches the client's.

At first an export kept its first commit through an erasure, as corrections keep their cut. But the erased table is then read anew, so the manifest would have named a commit that it had not read.
Given as `exportedAt`, that could count rows twice. Such an export now moves to a later commit.

## Late writers

Readers of a folder take every `*.parquet` in it, and know of no manifest. A paused worker that wakes and finishes its file would double rows for them.

| Option | Cost |
| --- | --- |
| The same name for each try at a piece | Pieces depend on each worker's heap, and a later attempt may read a later commit. |
| Write under `_temporary`, and then rename | On S3 a rename copies every byte. |
| Leave a multipart upload open, and let the job's worker complete it | Chosen. It takes three requests for each file. In a folder it is a hidden file and a rename. |

[The protocol](../docs/protocol.md#jobs-on-the-lake) gives the order that also fences the job's own worker. That rests on listing uploads by prefix, which was tried only on SeaweedFS.

`manifest.json` lies beside the files, so pyarrow needs `exclude_invalid_files`. A subfolder for the files would have moved that trouble to everyone's `*.parquet`.

## What a folder can get wrong

- A Delta, Iceberg or Hudi table keeps the files that it has rewritten. Reading them all counts rows twice with no error, so it is refused. Users name a partition more often than the table, so the folders above are searched too.
- `country=NULL` was first read as null, from a memory of DuckDB's spelling. A trial showed that today's DuckDB and pyarrow write that for the text `NULL`, and 42,857 of 300,000 rows lost their value. Only Hive's marker is null now.
- Whoever may query may export, and so could put rows into a folder that someone else backfills. The names of such files say so, and a backfill refuses them in a subfolder.

## Keeping unmatched rows

Cutting at Spark's offsets would need each row's offset, which merges do not keep. Matching identities needs nothing stored.
Each old segment is hashed, and probed with only those new rows that have its keys and times, which are ranges of the sorted new segments.
Restating 10 million of 40 million rows took 11 s on four cores, in one run, and kept 449 appended rows. One worker does this, so a real hour would take minutes.

This code and its `matchOn` have since been removed. Only a [unique table](unique-tables.md) keeps unmatched rows, by the carry that its other replaces use.

## Faults

Two workers read and wrote 40 million rows on SeaweedFS, beside a producer and a query ten times a second.

| Fault | Attempts | Result |
| --- | --- | --- |
| The helper of a dry run is killed | 1 | Four pieces were done again. |
| The worker of a backfill is killed | 2 | Queries saw 0 or 40,000,000 of its rows, and all 449 appends stayed. |
| The helper of an export is paused for 7 s | 1 | DuckDB read the source's sums from the folder. |
| The worker of an export is paused for 7 s | 2 | Likewise |

The simulation's seeds from 2^50 use the lake. Their first run failed in two ways, and both were the model's. One fault revokes the lock that a job fills, which rightly fails the job.
And with the rows of loads, the sum of the model's revisions overflowed a long.

## Left open

- A job whose own worker is lost reads all its files again. To keep the staged parts, pieces must be the same on every worker, and each must be staged in one step.
- One text file is read by one thread.
- An export with `ORDER BY` must fit in memory, and no export is partitioned by a column.

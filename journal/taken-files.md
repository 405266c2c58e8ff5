# A table remembers its files

## The problem

A lake append that was sent twice doubled a table's spend, and an append has no undo. `requestId` prevented that, but it is optional, and it
cannot help a schedule that appends a directory which gains files.

## What makes a file the same

| Option | Why not, or why |
| --- | --- |
| Path, size and ETag or time | It is free, so it is the first check. Alone, it takes a file that was uploaded again, touched or moved for a new one. |
| S3's ETag as the contents | It depends on the size of an upload's parts, and is random under some encryption. A directory has none. |
| A digest of the size and both ends | Two requests for each file, but a corrected digit in the middle of a CSV file would pass unseen. That is a guess. |
| A digest made while the rows are read | The answer comes after the rows have been staged, and a Parquet reader skips the columns that it does not need. |
| **A digest of every byte, in a pass of its own** | Chosen. It is a sum over blocks of 4 MiB, so workers share a large file as they do its rows, however they divide it. |

The digest includes all partition directories, and not only those that name a column. Otherwise a new column would change what is known.
A backfill of an interval at first noted only paths and versions, since it never skips a file. But a copy of such a file was then appended, and counted twice. So it now pays for the pass too.

A known path with other bytes is ambiguous: a log that grew, a correction, or tomorrow's `latest.csv`. The job fails, and the request must say.
Equal files in one request all count, as they do for every other reader of the directory. Spark's empty parts are such files.

On four cores of an overloaded machine, five appends of a Parquet file of 71 MB and 5 million rows took 5.9 to 6.7 s under 0.5.0, and 5.2 to 8.2 s with the digest.
The runs did not alternate, so they show only that the pass is small beside that noise. On S3 it doubles the bytes fetched for a new file, which was not measured.
Four jobs that were sent at once gave 400 rows for a file of 100 under 0.5.0. Now one took the file, and three started again and skipped it.

The simulation's unique tables repeat events, so two of its loads could be equal byte for byte. The second was skipped, and the ledger missed its rows. Its files now differ.

## Where it is decided

The router could filter the listing, but two requests at once would both pass. So the worker asks after it has its lock, and the commit that shows
the rows also notes the files. If another commit has taken one of them since the lock, the attempt starts again, and then skips it. Holding files
for a queued job was the other way, and needs a rule for each way in which a job can end.

## The bound

An ordered index by path and another by contents would take about 150 bytes a file. One array for each job takes 24, and a search scans the
table's arrays, off the catalog's thread. The commit scans only what came since its lock. Forgetting the oldest would make a polled directory
count twice in the end, so a job marks the records that it has met, and the idlest go first.

The catalog sees only digests. A command that uploads local files can give their own paths, and use the same memory.

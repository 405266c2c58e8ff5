# Loading files fast

The goal is 5,000,000 rows a second through one router on 32 cores, which leaves 6.4 microseconds of CPU for a row, everything included.

## Problem

The release used 6 to 10 microseconds a row, and could not use more than a few cores. One thread read a file, spelled its rows as CSV
and hashed them. A writer then parsed that CSV again. Batches held 24,000 rows, so each was a small append that stores took into their
tails and workers merged.

## Options

| Option | Verdict |
| --- | --- |
| Send slices of the file as they are, and parse only on writers | Reasoned only. The least work for CSV, but no help for Parquet. A bad row would be found after later slices had been sent, so fixing it and running again would be refused. |
| Build segments in the command, and upload those | Reasoned only. The cluster would have to trust, or check, every byte of a segment, and old commands would tie down its format. |
| Parse slices side by side in the command, and send columns | Built. A writer checks ranges and dictionaries, then sorts and encodes. 23 bytes a row travel, against 85 of CSV. |

The body is the layout that writers already send to stores, behind a list of names. A test fixes its bytes, since a command and its
cluster may now be of different releases.

Text is cut by a scan that follows CSV's quotes. If it ever disagreed with the parser, a slice would end inside a quoted cell, which the parser
refuses. Parquet is cut by rows and not by row groups, since a file may have only one.

Slices differ from the release's batches, and go to 32 producers where those went to 8. So the first batch is now sent alone: if the cluster
has these bytes cut in the old way, it is refused before any other could be counted twice.

## Measured

20,000,000 skewed clicks over two hours, with three projections, on 8 reserved cores of a 32-core virtual machine whose other cores were busy.
The cluster had one metadata replica, two writers, two stores, a router and a worker, and no warm-up. Every load's counts and sums equalled
DuckDB's. Each line is one new cluster, with its loads in order, in seconds.

| Order | Code | Loads |
| --- | --- | --- |
| 1 | ce3d4bf | Parquet 39.0, CSV 29.4 |
| 2 | 9f0ede0 | Parquet 13.7, CSV 10.3, Parquet 9.9, CSV 8.8 |
| 3 | With larger writer heaps, and one piece a slice | Parquet 14.3, CSV 11.3, Parquet 10.4, CSV 9.4 |
| 4 | ce3d4bf | CSV 33.1, Parquet 39.8 |
| 5 | As 3 | CSV 14.4, Parquet 10.7 |

That is 1.4 to 2.3 million rows a second, or 175,000 to 280,000 a core, against the goal's 156,000. Part of the gain is that appends of over
32,768 rows no longer pass through stores' tails. It was not measured apart. The changes in line 3 did not show end to end, though by itself one piece a
slice took the command's CPU from 1,922 to 1,673 ns a row for Parquet, and from 1,415 to 1,266 for CSV.

| CPU, microseconds a row of CSV | Command | Writers | Stores | Worker | Metadata | Router |
| --- | --- | --- | --- | --- | --- | --- |
| ce3d4bf, second load | 1.70 | 1.54 | 1.50 | 0.65 | 0.54 | 0.40 |
| Line 3, second load | 1.52 | 0.65 | 0.38 | 0.31 | 0.23 | 0.13 |

## What limits it on more cores

It was not run on 32. Three steps use one thread: the scan that cuts text, at 92 ns a row; the hash that names a file, before anything is sent, which we
estimate at 60; and gzip. The first two add up to a ceiling of about 6.5 million rows a second for one CSV file. Hashing in parallel would rename files' producers,
and a file that 0.1.0 had loaded from another machine would then be added twice.

We expected Parquet to be much cheaper than CSV. It is dearer: its profile is flat, with 19% in looking strings up, 14% in the collector and the rest
in inflating, copying and cache misses on arrays that other cores filled. A larger young generation and huge pages changed nothing.

## On 16 and 32 cores: missed

`bin/varve bench hour --files --rows 60000000` at `d5ed1e24`, on 32 cores, loaded CSV at 3.2 and 2.7 million rows a second, and Parquet at 2.8 and 3.8, with about 9 cores busy.
On that machine, 24 clients that sent CSV straight to writers loaded 7.7 million a second. So the cluster is not the limit: one command is.

We blamed the thread that cuts the file, and tried two ways to relieve it. Each figure is one load of 30 million rows, in seconds, on 16 reserved cores with two writers. The totals were exact.

| Change | Before | After |
| --- | --- | --- |
| The scan for rows' ends takes eight bytes at a time | 12.3 | 12.3 |
| Senders sync the log of batches, and not that thread | 11.7 | 11.5 |
| `--parallel 32`, and not 16, in two clusters | 12.3, 11.5 | 11.2, 9.7 |

Neither change showed, so that guess was wrong. Both were kept, as they take work off the one thread. The default stays at 16, since 32 large batches could fill the command's heap.

The collector's log of one load on shared cores says more. Nothing is parsed for the first 2.8 s, while the JVM starts and the file is hashed. Pauses, 11 of them full, then take 1.6 s. That leaves 1.6 of
the 6 s that the goal allows. `--check` alone, which hashes and sends nothing, takes 6.1 s, or 5.6 with a heap of 4 GiB, at 1.1 to 1.5 µs of CPU a row. The next steps would be a name for a file that
needs no pass of its own, and a heap that grows with the cores: 1 GiB allows 12 readers.

## The serial parts of a load

We logged when each request of a load left, and how long it took. Four things ran with nothing beside them.

| Part | What it took | Change |
| --- | --- | --- |
| 42 small requests before the second batch, and 32 after the last | About 50 ms each on 32 cores, since each waits for the metadata's log | Questions that do not depend on each other go side by side, and so do the series of marks. Their order around the first batch and the turn is as before. |
| The hash that names the file | 1.5 s more for 2.2 GB of CSV than for its Parquet | The file is read meanwhile, into the heap that the readers leave free. If the attempt turns out to be cut in another way, that reading is dropped. |
| Full collections while the heap grew | 11 in one load | With over 8 cores the heap starts at its limit, which is half of the memory up to 3 GiB. At most 16 cores read. |
| Inflating Parquet's pages on the thread that cuts the file | 23% of the command's CPU, or 195 ns a row on busy cores | Columns are inflated side by side, unless pages are short or the heap is tight. Workers' jobs do not do this. |

**The first three together,** in `bin/varve bench hour --files --rows 30000000` on 32 idle cores. Each line is one run, so the ranges are not known. The last two had the log of requests on, and all totals were exact.

| Seconds | CSV, cold cluster | Parquet | CSV | Parquet |
| --- | --- | --- | --- | --- |
| Before (af4bfd80) | 15.6 | 10.6 | 11.1 | 10.3 |
| After | 12.4 | 7.6 | 8.2 | 6.8 |
| After, with `--parallel 32` | 10.0 | 6.6 | 7.1 | 9.5 |

That is 2.4 to 4.4 million rows a second, against 1.9 to 2.9. **The goal of 5 million is still missed.** In the last line's slow load even small requests took four times as long, which was not traced.

By themselves, on six busy cores with 10 million rows and the old heap, the first two took a CSV load from 9.9 and 10.2 s to 6.7 and 7.5. They were not timed apart, and the heap was not timed alone.
The fourth took `--check` of Parquet from 3.2, 3.7 and 3.3 s to 2.8, 3.2 and 2.7, in alternate runs, for 1 to 2.4 CPU seconds more. Huge pages again gained nothing, and took 2 s more in the kernel.

**What is left** of the second CSV load's 8.2 s:

| Seconds | For | What might remove it |
| --- | --- | --- |
| 0.7 | The JVM's start | |
| 2.3 | The hash, with the requests for the table before it | A name that several threads can work out. The old name would still be needed wherever an earlier release may have loaded the file. |
| 1.1 | The questions, the first batch and its marks | Files that the catalog remembers, in place of marks |
| 3.8 | 315 batches, 16 at a time, at 190 ms each | 32 at a time took 2.8 s. The default stays, since that was not tried on a small cluster. |

We had expected parsing to matter. It is half of the command's CPU for CSV, but with reading ahead the batches wait for the cluster. So a parser for plain CSV was not built.

# Rewriting a big hour

## Problem

An hour may hold a billion rows. It must be rewritten on many cores, in a heap of a few gigabytes.

## Options

- **A streaming k-way merge** needs little memory, but compares row by row, runs on one thread, and
  can't know a page's dictionary or a projection's worth before the end. Reasoned only.
- **Cut first, then sort each piece in memory.** Inputs are sorted by key and allow random access, so
  counting rows by a hash of the key is cheap. The counts give pieces of bounded size, and each piece
  is gathered straight from the mapped inputs. Pieces share nothing. This is what we built.

## What failed

SQL REPLACE was first an external sort: run the query, spill sorted runs, then merge them as a
compaction does. It sorted and encoded every row twice. It now cuts the *input* by key and runs the
query on each piece, which gives a finished segment in one pass. A query that changes keys or buckets
leaves overlapping segments, and automatic compaction tidies those afterwards. The price is that every
column is copied, even one that the query ignores.

The single-threaded benchmark misled us. It showed 3.7 million rows a second, but a real worker managed
1.3 to 1.8 million for each CPU second. Over a third of the rewrite threads' time was in the kernel. We
took that for page faults on fresh heap, and gave workers transparent huge pages.

60 million rows, all the worker's CPU time, on a busy machine (load 25 to 40), in millions of rows a
CPU second:

| | Compaction | REPLACE |
| --- | --- | --- |
| Two passes, small pages | 1.28, 1.75 | 0.90, 1.25 |
| One pass, huge pages, the new sort | 1.22 (first job), 2.22 | 1.68 |

The three changes were not measured apart. REPLACE is still short of the goal of 2 million.

Pieces were at first bounded by rows alone, which long strings would have defeated. They are now
bounded by their stored bytes too.

## Sharing a job among workers

We first left this out, since each worker would have had to download nearly all the input. Once large
buckets were [kept by slot](scaling-out.md), a piece of some slots reads little else. Other workers only upload,
and the lock's holder stages, so the catalog needed no new rule and a piece can be redone at any time.

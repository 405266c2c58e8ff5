# One memory of files

## The problem

Release 0.6.0 knew a file in three ways. Lake jobs [noted digests in the catalog](taken-files.md). `load` kept marks as producers, for 7 days. A local backfill kept records on the user's disk.
None read the others', so testers doubled a table by any two of them in turn, and by an append beside a backfill. A dimension table's load kept nothing.

## How commands join in

| Option | Why not, or why |
| --- | --- |
| Lake jobs look for a file's first row, as `load` does | It is a guess, costs a query for each file, and can only refuse. A schedule needs to skip. |
| Lake jobs read the marks of `load` | They last 7 days, and their digest cannot be divided among workers. |
| A command notes its files at its end | A lake append during a long load, or after a failed one, would double the batches so far. |
| A command notes all its files at its start | It would hash everything before the first row, and a killed one would block files that it never touched. |
| **A load notes each file before its first batch and after its last** | Chosen. In between, a job neither reads the file nor skips it, and fails with the reason. |

The marks of `load` stay. They catch what equal bytes cannot, such as a log that has grown and been rotated. So W49 and N1608, which are about those, stay open, and so does N1661, where a router compares sizes before any file is read.

A local backfill names its files under its lock, and the lock's commit takes them. To put them into the commit's request was simpler, but a unique table hands that commit to a job, and 100,000 files exceed a request.

## A backfill beside an append

A backfill keeps what came after its cut. To make appends wait for backfills would stop a schedule for as long as a lock from outside lasts, which may be days.
To drop the append's rows at the commit is impossible once a merge has mixed them with others. To start the backfill again would move its cut, and so replace other rows unasked. So it fails.

## What is a repeat in a dimension table

Equal bytes are not enough there. A flag may be on in Monday's file, off in Tuesday's and on in Wednesday's, under one path or three. So a file is a repeat only if it is the latest of its path.
To skip each file by itself let a corrected or late file win over the later ones of its directory. So a file is also sent again if the one before it was taken later.
An empty table has no change to protect, which keeps `DELETE` and `load` working as a refresh.

## What it costs

The catalog scans a table's records at each of a load's two commands. A record counts as eleven files, so there are at most 45,000.

`bin/varve load` of a CSV file of 194 MB and 4 million rows ran in turns with the command of 0.6.0, against one cluster, on eight cores of an overloaded machine. A first pair warmed the cluster up.

| Command | Seconds | The client's CPU seconds |
| --- | --- | --- |
| 0.6.0 | 3.4, 2.8, 2.5 | 5.6, 5.9, 5.9 |
| With the second digest | 3.4, 2.8, 2.6 | 6.3, 7.6, 7.7 |

The digest is made beside the first one, so it takes a core and no time. A load of many small files was not timed.

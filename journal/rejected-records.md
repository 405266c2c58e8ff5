# Keeping every rejected record

## Problem

A stream pointed at a topic in the wrong format rejected every record, moved its offsets on, and stayed `running`. The catalog
listed the files of the last 100 commits that had rejects, which is two seconds of 48 tasks. Deleting the stream, the natural first
step of a repair, dropped even those, while the offsets stayed with the table.

Seven days of 48 commits a second are 29 million files, so listing them all in the catalog is no answer.

## Options

| Option | Verdict |
| --- | --- |
| Files under their own prefix, found by listing and deleted by age | Reasoned only. A task that is fenced after its upload leaves a file that no commit names. Its successor may take those very records, as after a change of the table, and a replay would then count them twice. |
| Each file names the one before it, and the catalog holds the head | Reasoned only. Exact, but a listing or a replay walks millions of objects one after another, and expiry has to find the tail. |
| Keep only offsets, and read Kafka again | Reasoned only. Kafka's retention is often shorter than the time until someone looks. |
| The catalog lists files, and a writer merges them | Built. |

Files of one hour are merged up to 8 MiB. In the group that still grows, a file waits until the later ones together are as large,
so a trickle is not rewritten every two seconds. 300 commits with rejects never had 25 files listed (`RejectedRecordsTest`).

One command serves merging and replay: it swaps files for at most one file and some segments. So a replay is exactly once for the
same reason that a merge is, and needs no job, lock or cursor in the catalog. It goes one group at a time, and is simply
sent again after a failure.

## At the bound

Refusing the commit would leave its good rows live and uncommitted, hold up replaces that wait for a flush, and upload the
generation again every ten minutes. So the catalog always takes the commit, and marks the stream. Tasks then stop reading. The bound is
passed by at most what tasks had in memory. A task that has taken over from another first reads what that one had shown, or answers would
be partial for as long as the stall lasts.

## "Most records"

The catalog keeps two counts for a stream, halved every five seconds, but only when records come. Counts that fade with time
alone would clear the warning once a wholly rejected topic had been read to its end, which is the very case that it is for. Counts in
each task would flap when one partition in 48 is bad, and be lost when a task moves.

## Measured

3,000,000 clicks in 48 partitions were all rejected for a renamed required field, by two writers with 700 MiB heaps on a busy machine. They took 881 MB. Listing the oldest
took 0.2 s. After the table was corrected, one replay made them all rows in 21 s, with the right sum. That was one run. The simulation rejects records, but does not merge or replay them.

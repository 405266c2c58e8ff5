# Trying archives, closed periods and the standby

A trial by someone who wrote none of the three, on local clusters with real processes, directories as object storage, and a real Kafka broker.

## N2940: retention put a lost rollup in the place of its rows

A stored rollup can be built again, so nothing guards its files. A restore, a copy and the follower all go on without one, and a store drops it only once it has tried to read it.
A day's rollup is built weeks before its rows are due. Retention made it the archive by the catalog alone. If a file had gone meanwhile, the intact rows were dropped, and the day was lost for good once `undoFor` had passed.
It was found by reading which files the follower excuses.

| Option | Verdict |
| --- | --- |
| A worker reads the files, and its command archives the day | A lock refuses the command, so it needs retries with a back-off. Each day would also be a change of its own to undo. |
| A worker reads the files, and a command marks the rollup | It needs a new command, and a second way to read rollups within a memory budget. |
| **A worker builds the day once more, with a mark** | Chosen. A build already reads the earlier rollup, and drops it if it is damaged, so the next one starts from the rows. It costs one rewrite of a day's rollup. |

The catalog archives only a marked rollup. From the mark on, its files count as irreplaceable, so a standby cannot be promoted without them.

**Wrong guess:** the first test deleted every rollup and got an empty answer. That came from the test's store, which asks again only once after a lost rollup, while a router goes on.

## N2941: a compaction failed if its interval reached an archive

The catalog admits it, but the worker's search for old carries used the check for jobs that read rows. The model test ran such compactions, and never looked at their state.

## A measure and a sketch in one query

`SELECT advertiser, SUM(cents), APPROX_COUNT_DISTINCT(visitor)` gets 409 in archived days, though the manual's projection names both. Each sketch is a layer of its own, without measures, so that query had always read rows.
Giving those layers the measures was tried, and no day was built: `Samples.thinned` adds up only the counts of the values that it leaves out. It would also put four more columns for each measure into the largest layer, for a year.
The manual and the error now say so. The better cure is a planner that splits such a query into two scans.

## What held

| Tried | Result |
| --- | --- |
| 78 queries on five archived tables (plain, without a key, with daily buckets, with a projection's own key, unique), against a copy with all its rows and `fastPaths: false`. They had joins with a dimension table, grouping sets, sketches, three zones and random windows. Then three tenants and a view. | Each answer was equal, or 409. |
| Exports, `CREATE TABLE AS`, `LOOKUP`, `MERGE`, `UPDATE FROM`, subqueries in edits and final erasures that reach archives, also through a snapshot | All were refused. |
| Late rows, renamed, widened and dropped columns, a swap, and the undo of a drop on a promoted standby | The totals were right. |
| `MERGE`, `UPDATE FROM`, `ALTER`, `DROP` and `PUT`s against a closed period | None changed it. |
| Two followers, one killed and one paused across the promotion. Kafka fed a unique, a plain and a dimension table with repeats, beside replaces, archiving, an erasure and a drop. All nodes were killed. | Every event was there once. The erasure finished on the standby, and both followers ended with 1. |
| Failing back to a cluster with fewer stores, with an erasure, an external lock and a queued job under way | Every event was there once. The erased value left the copy, but the erasure waited for a store of the original, which the manual had not said. |
| A stream sent late rows into archived days while the retention went down and up. A worker, a store and the metadata replica were killed in turn, each beside a paused store. The original then went back to a backup beneath its follower, and the standby was promoted. | None of 1,018 counts fell or was too high. After replays, the daily totals were exact on the original, after the restore, and on the standby. |

All of that ran before the two fixes. Not tried: S3, and the standard load.

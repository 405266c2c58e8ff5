# Views and DDL, tried by someone who did not write them

## Method

The promises of `docs/ddl.md`, and of "Rows that are sent again" in `docs/history.md`, were tried on a cluster of real processes, two features at a time.
Answers were checked against the script's own counts. Reading the code gave most of the guesses, but the worst bug came from a run with swaps, jobs and killed nodes.

## Found and fixed

| Id | What happened | Cause | Fix |
| --- | --- | --- | --- |
| N2627 | A `REPLACE` that was queued before a swap overwrote its table with the other table's rows. | The worker ran the record of the job that it had seen before its claim. A swap ended running attempts, but not a claim that was on its way. | The claim repeats the names that the worker knows, and is refused if they are old. |
| N2620 | Rows that were acknowledged while the job of a `CREATE TABLE AS` was queued were gone afterwards. | The job is an `OVERWRITE ALL`, and cut at its claim. | It cuts at the table's creation. |
| N2621 | After a swap, a view `AT SNAPSHOT` gave the rows of the draft, 7 in place of 100. | The view goes by the id of the table that was swapped in. | It gets 400 if another table had that name in the snapshot. |
| N2623 | A repeated `INSERT` added its rows again after a rename and a new table of the old name. | Its producer had left with the table. | It is looked for in every table. |
| N2622 | `INSERT … SELECT … WHERE __time > 20261101` copied every row, and text that is no time became null. | Its query was bound as a reader's. | It is also bound as a write, and such text is refused. |
| N2624 | An erased event came back if a `REPLACE` with a window, a union or `DISTINCT` had changed its row. | Columns were traced only through plain stages and joins. | They are traced through every operator. |
| N2625 | An erased event came back after a rebuild and a swap. | Producers stay with the name, but tombstones left with the table. | Each table gets the other's. If the columns' ids differ, the swap is refused. |
| N2626 | `__time > (SELECT COALESCE(MAX(…), 0) - 3600000 …)` was refused in a write. | The check for slips followed the 0 into the formula. | A 0 that is only a fallback is not followed. |

N2627 first showed as one `UPDATE` that failed with "Origin 287 is not there to be edited". A `REPLACE` has no such check. To see it, pause the worker, submit `REPLACE INTO t OVERWRITE ALL SELECT * FROM t`, swap `t` and wake the worker.
A first recipe, which paused Kafka so that the worker would wait for a stream, did not show it.

## Options that were passed over

- For N2627 the worker could wait for its feed to reach the claim. That would delay every job, and shift the simulation's schedules.
- For N2620 the job could take an idle lock at its submission. It would then read its sources before their streams had committed their live rows.
- For N2621 the view could read the table that had the name. But a snapshot's columns may have exchanged names since, and a tenant would then be shown a hidden one.
- The first fix of N2624 changed nothing on a cluster. The time of such a query is wrapped in a check, which the tracing took for a computed value.

## What held

- A tenant ran 33 queries that fail on hidden values, through nine views with joins, windows, unions, groups, limits, subqueries and `UNNEST`, with fast paths on and off. None met a hidden row.
  Errors, `EXPLAIN`, listings, `sys` tables and exports showed no hidden value or column.
- Retention guards, the lagging mark and the wait for streams applied through views, also after a rename.
- Undo and the undo of a drop held through renames.
- An `INSERT` that is too large gets 413 and adds nothing. A `CREATE TABLE AS` of 1.2 million rows filled a unique table.
- A cluster of 0.5.0 refused every change until it was finalized, and then took each.
- Inserts, pushes, swaps, renames, jobs and queries ran together on a plain and a unique table, while a writer, the worker and the router were killed. In a second run a writer and the only metadata replica were killed. No row was lost or doubled, but the machine was crowded, and each table got only 27 to 244 writes.
- A restore kept a view, a swap, a rename, a queued `CREATE TABLE AS` with a row appended to its table, and the ids of repeated statements.
  A first restore named missing files. That cluster's log had claims from before the fix of N2627, which the changed rule refuses on replay, so the jobs' inputs came back. A fresh cluster with the same load had none.
  So a folder of an earlier build of 0.6.0 that ran a job after a rename must not be opened with this one. No release has renames.

## Fixed after the trial

- **N2561.** A rebuilt table did not know what retention had dropped from its source, so after the swap a `REPLACE` from it overwrote old totals unguarded. A swap now gives both tables the later of their bounds. A table that was filled from older files is then guarded without need, and `acceptLoss` passes that.
- **N2562.** A write took a date as a number if a function of a time stood around it, as in `TIME_FLOOR(CAST((SELECT MAX(20261101) FROM t) AS TIMESTAMP), 'P1D')`. Every cast to a time is now followed back, and not only the sides of comparisons.

## Left

- A write refuses some sound statements: a fallback of -1 beside epoch milliseconds, and a union that has times in one branch and counts in another. The watermark of N2626 still fails its job while its table is empty.
- The report of a restore has a line for the producer of each `INSERT`.
- Stored rollups were not tried with renames, since no table was large enough to get one.
- One run of `DdlTest` in five failed, because a random query id had the letters of the hidden column `fee`. The column is now `tax`, which no hexadecimal id can spell.

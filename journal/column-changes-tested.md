# Testing changes of columns from outside

A model that had not written the feature tested it on a real cluster of three replicas, two writers and two stores.

## What broke

The cluster goes by ids, and held. Every find was in a program that holds names across a change.

| Id | What happened | Fix |
| --- | --- | --- |
| N2260 | Drop `a`, add `a`, and rename it during a `load`. Of 1,500,000 rows, 1,237,857 got null, because their values went to the dropped column. | A batch's heading has the name's generation. That replaced two passes of guessing. |
| N2261 | A swap during `bin/varve export` gave a file with 498,100 rows one way round and 1,001,900 the other. | The export checks the names at its end, or just after its lock. |
| N2262 | The mark's digest covered only present names. After one more rename, a stale export was accepted, with swapped or dropped values. | The digest covers former names too. |
| N2263 | Stored rows fell back on a column's `field`. So a dropped column's values reached a new column with that field, and a CSV from between two renames gave nulls. | They fall back on the names that only this column has had. |
| N2264 | After a rename under a lock, a backfill that lacked the column passed its guard, and emptied the column. | The lake job goes by id, and the command by all of the column's names. |
| N2265 | Rows that were queried under a lock came back swapped, if a swap came between the lock and the part. | The part gets 409. |
| N2266 | After a rename, a query under an earlier lock could use neither name, since it was planned on the present and then on the lock. The test of N2264 showed it. | If the present refuses it, the lock decides. |

For N2265, refusing the swap would let a lock of seven days block it. Reading parts by the lock's names would surprise whoever knows of the swap.
For N2262 to N2264 the command needs former names, so a definition shows `formerly`.

A batch of release 0.5.0 has no generations. Where its name was a dropped column's and is now another's, it is refused. The same befalls a `load` during which that happens.

## What held

- A plain and a unique table took a Kafka stream and pushes for two minutes, with a store killed twice and a replica once. They had 112 changes, each sent twice, 25 new columns, 53 jobs, 14 undos and named snapshots.
  Each value told its row and its column, and 302 checks of rows and sums found nothing.
- Six tenants' filters were asked on the table, a snapshot and a lock, through renames, drops and reuse. None gained a row.
- After a drop and a final `UPDATE` that changes nothing, no file of the cluster had the dropped text, in a plain and a unique table.
- A waiting `DELETE` whose subquery names a dropped column fails. It would read the outer column if correlated subqueries were ever supported.

A waiting job's `SELECT DISTINCT *` leaves out a column that was dropped meanwhile, and may so give fewer rows. That is the statement's meaning after the drop, and was left.
Restores, replays of rejected records, JDBC and an upgrade were not tried.

## Two reviews

**`ColumnUser` in 826f5789 is as strict as before, and closer to a router.** No check, limit or seed changed, and the router's needless pause was fixed in the same commit.
The user now sends its change, hands over only after `NOT_READY`, and repeats once, as `TableRoutes` does. In calm weather it waits for the flush, as a router does. Its earlier wait of up to 600 ms paused the stream as no router would, and it keeps that wait amid faults.
A swap now always has two columns if there are two, so more swaps take effect. Two things differ from a router. A new column is also tried first, while a `PUT` hands over first. And the random draws have shifted, so the seed that failed no longer runs the same history, and its passing proves nothing.

**`TenantsTest` is as strict as before.** Its `exportTo` is the new grant, with a new check that a tenant without one gets 403. The list of tables is still exact, and `query_costs` is checked for other tenants and hidden figures.
`DISTINCT rows_read` must be exactly one null, which also needs a row, where the earlier `COUNT` of 0 did not.

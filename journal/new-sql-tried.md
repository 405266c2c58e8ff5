# Dimension tables, joins and the new forms, tried by a user

Someone who had not written these features used them on a cluster of processes, by the manual. DuckDB 1.5.1 or a map in the client was the oracle, and each compared query ran with `fastPaths` on and off.

## What was wrong

| Id | What a user saw | Cause, and the fix |
| --- | --- | --- |
| N2900 | After a `MERGE` that could insert, a final erasure also kept out later events which shared only the erased row's time and the columns that its `WHERE` read. | The inserted rows are a branch of a union, and made every column count as restated. A branch whose times are not the table's own no longer counts. |
| N2901 | After a final `DELETE` from a dimension table, every later row of that key was acknowledged and dropped, and a `MERGE` silently inserted none. | The tombstone went by identity, as a unique table's does. It now goes by values. |
| N2902 | With `sqlTimeZone` in Los Angeles, `(t AT TIME ZONE 'Asia/Tokyo') + INTERVAL '10 days'` was an hour off across Los Angeles's change of clocks. The epoch of such a time was off by that zone's offset. | A clock's time is held as an instant of the query's zone. Those that come from `AT TIME ZONE` now have a type of their own, and are added, subtracted and counted on the calendar. |
| N2903 | `DELETE ... USING (VALUES (20270106)) s(d) WHERE __time > d` was accepted, and matched every row. | The check for mistyped times did not look into `VALUES`. |
| N2904 | A dimension table's `expr` could read `__time`, and stored 1970. | It was bound to the stored columns, and not to those that SQL sees. |
| N2905 | `UPDATE ... FROM` failed on a source of 1.4 million rows, though its `WHERE` left a third of them. It also raised errors for rows that `WHERE` excluded. | The source was filtered after it was numbered. Only a `MERGE` that inserts needs the other rows. |

A `MERGE` also refused a quoted time that `INSERT` takes, and now takes it.

**N2901 is a trade-off.** By identity, a stream that is reset cannot bring back an earlier row of an erased key, and by values it can. But by identity, a customer who signs up again is lost for good, with a 200.
We chose the first promise, and [N3000](bugs/N3000-erased-rows-with-other-values.md) later kept both. Our first fix was not enough: on the cluster, a key was still kept out once a `MERGE` had set the table's other column, since restated columns did not count. In a dimension table they now do.

**N2902 has a limit.** A `DATE` or a `TIMESTAMP` literal plus some hours still counts elapsed hours in the query's zone, as the manual says, even if it then goes into `AT TIME ZONE`.

## What held

- A dimension table and an event table each took a Kafka stream, of 373,950 and 74,790 records, beside two HTTP producers and 71 `MERGE`s. Both workers, both writers and the store were killed in turn. No reader saw a key twice or an older value, and the final rows were exact.
- 184 generated `UPDATE ... FROM`, `DELETE ... USING` and `MERGE` statements ran on ordinary, unique and dimension tables, and no table came to differ from DuckDB's. Varve refused 19, as the manual says it must. DuckDB failed on a few others, which were undone and so not compared.
- 157 hand-written queries with the new forms, `ASOF JOIN` and `EXISTS` found only N2902 and documented differences.
- Joins of 1.4 million rows with 1.15 million, with a third of them on one key, were right in queries, for a tenant, and in jobs. Both workers were killed 8 s into one job.
- The last row of a key won in appends of 400,000 rows and in loads of 600,000.
- Closed periods, retention, archives, snapshots, undo, swaps under appends, renamed and dropped columns, projections and tenants' views behaved as the manual says.

## A wrong guess

A large `ASOF LEFT JOIN` matched five rows fewer than DuckDB's. DuckDB was wrong: with two equalities, it matched rows whose second key was null on both sides. Its plain join agrees with Varve.

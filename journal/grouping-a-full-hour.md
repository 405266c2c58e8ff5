# Grouping a full hour

**Problem.** A `REPLACE` that groups had run on 20 million rows, in 16 s. [That design](undo.md#grouping-a-full-hour) tried one thread in memory, and
then hashed every row to scratch files. By arithmetic a billion rows would have put a second copy of the hour on the worker's disk, and left 19,000
small segments for a merge to write a third time.

## Options

| Option | Verdict |
| --- | --- |
| Only a better shuffle | Built, as the fallback. It encodes each row three times, and scatters every key over every output. |
| Group regions of slots and times where they lie | Built. Segments are sorted by key and time, so the engine seeks to a region, and may read it from a projection. |
| Cut by the table's key alone | Rejected before, rightly: one key has a tenth of the rows. Time is what divides that key, and both `DISTINCT *` and a roll-up group by it. |
| Keep only the numbers of distinct rows, and copy from the input | Reasoned only. Perhaps twice as fast, for one statement, as a third mechanism. |
| Share regions among workers | Not built. One worker is well inside the ten minutes. |

A thread groups about 130,000 rows at a time, but an output should have two million. Results therefore wait as small encoded segments, which
are merged at the end. That costs a second encoding, and spares the rewrite that fragments would get.

A region that overflows is halved. One that cannot be halved is spilled. If a region cannot even be fetched at once, as with `GROUP BY event_id`, the
input is read once for each round of hashes that a quarter of the free disk holds.

## Measured

`bin/varve bench hour --rows 40000000`, on 8 reserved cores of a 32-core virtual machine, with a 4 GiB worker under the flight recorder, and a
directory as object storage. Late rows were appended throughout, and the totals were exact after every step and every undo. Single runs.

| Step | First version: seconds, and the worker's CPU seconds | Final |
| --- | --- | --- |
| `DISTINCT *` | 14.3, 58 | 23.1, 74, as the first job of a new worker, on appends that were not merged yet |
| Roll-up to 21 million groups, and its dry run, which ran first | 5.5, 26; 8.0, 35 | |
| `GROUP BY event_id` | 27.4, 120 | 16.4, 67 |
| `DELETE` of 8 ids | 2.6, 9 | |
| `DELETE` of 50,000 ids | 5.3, 22 | 5.2, 18 |
| Each undo | 0.03 to 0.09 | |

With a 300 MiB heap, all three groupings of 5 million rows were exact too.

The spill first sorted views of its inputs, and 78% of its time went to picking single values from all over them. It now copies the rows first.
A list of ids was searched once for each row, and now has a bitmap of hashes in front of it.

### At full size

One run at `d5ed1e24` on 32 cores, with 1.09 billion rows, one worker, and the store's files in memory. Every total was exact, and no late batch waited over 603 ms.

| Step | Seconds | The worker's CPU seconds |
| --- | --- | --- |
| `DELETE` of 8 ids | 2.7 | 25 |
| `DISTINCT *` | 104 | 1,344 |
| Roll-up to 253 million rows; its dry run | 31; 31 | 411; 393 |
| `DELETE` of 50,000 ids from all over the hour | 30 | 278 |
| Each undo | 0.07 to 0.08 | |

The worker kept 13 cores busy, of the 18 threads that its 8 GiB allow. `GROUP BY event_id` and windows were not run at this size, so the spill's rounds have only their tests.

## Roofline

A compaction, which must also decode, sort and encode every row and make its projections, takes about 0.25 µs a row. `DISTINCT *` takes 1.4. In the
first run's profile, reading and grouping were about half of that, the waiting segments a tenth, and the final segments a quarter. Within grouping the
largest items are growing the hash table (10%) and making strings for the result (13%). Pauses of the collector took a seventh of the elapsed time,
nearly half of them for large arrays.

## What a walk through the features found

About 90 statements and requests went through HTTP, the command line and JDBC, on 1.5 million rows, during appends. Each correction was undone and the totals compared.

- `QUALIFY ROW_NUMBER() ... = 1`, the usual way to remove duplicates, failed past a million rows, with the advice to add a `LIMIT`, which in a `REPLACE` would lose rows.
  A partition is now divided as a group is. Windows run while a statement is bound, so it is bound again for each share of the rows.
- A snapshot could not be exported, and a tenant's export failed on `sys.segments`.
- A filter of 3,000 `OR`s took 34 s on busy cores, where 50,000 values in an `IN` took 2.7. Equalities of one column are now planned as a list: 1.2 s, on cores that were less busy.
- A second walk, an hour later, caught a new fault. A job's subquery threw its failure wrapped, so the binder no longer fell back from grouping before a look-up, and a roll-up with a join failed past a million groups.
- Not changed: undoing a job that changed no row gets 409.

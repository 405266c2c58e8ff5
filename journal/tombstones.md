# An erasure that lasts

## The problem

After a final erasure had been reported as complete, a named snapshot still gave the row. A batch that was sent again put it back, even into a unique table.

## Snapshots

| Option | Verdict |
| --- | --- |
| Refuse the erasure while a snapshot has the table | The rows would stay in every query until someone had settled the snapshots. |
| Rewrite or delete the snapshots | A snapshot is what an invoice was made from. That is for its owner to decide. |
| Ask each snapshot whether it has a matching row | The job would have to keep its statement, which quotes the values. A file may also hold bytes that the snapshot does not show. |
| **Commit, and stay `running` until they are gone** | Chosen. The wait for files already covered a deleted snapshot's. It costs a wait for snapshots that never had the rows. |

## What a tombstone is

| Option | Verdict |
| --- | --- |
| The statement, as a filter | It is the erased value in the clear, and it drops the person's new events too. |
| A digest of the columns that the `WHERE` reads | One for each person, but an id is guessed in moments. After `DELETE` of an hour it would block the hour's refill. |
| A digest up to the last column that is not null | It would survive an added column. But an erased row that has only a time would then drop every row of that time. |
| **A digest of the whole row, or of a unique table's identity** | Chosen. It drops only what cannot be told from the erased row. |

A first draft noted every row that an `UPDATE` matched. `SET email = NULL` also matches rows whose email is null already, and an export of those could then not be put back.
So the digests of the results are taken out. A backfill that meets a changed row fails, since dropping it would lose its spend with its email.

## Where it is checked

Plain tables show live rows straight from the writer, so no check at a commit or a seal is early enough. Rows are sifted where they are decoded, and the tombstones travel in the
timeline. Files in object storage would have no bound, but a stream's loop would have to wait for them, and an outage of storage would stop live rows.

A batch that lies outside the erased buckets, as new events do, costs two comparisons. For the others, SHA-256 of each row would rival the parsing. So 24 bits of a digest
are a quick hash, and the other 40 are computed only where those match. With a million tombstones, a stranger's row in those buckets matches one in 2 * 10^13 times.

## When columns change (N2240)

The first design digested the live columns, and the manual admitted the gap. A row from before a column was added has null there, and its event fills the column when it comes again.
After a drop, the event no longer gives a value that the digest needs. In both cases a plain table stored the erased event again.

| Option for a drop | Verdict |
| --- | --- |
| Go on reading the dropped field, for the check alone | Exact. But every reader would need a lenient mode, since a field whose type has changed is a usual reason for a drop, and `load` parses on the client. Not built. |
| Refuse every drop while the table has tombstones | Safe, but one privacy request would freeze the table's columns. |
| A second digest, of the time and the columns that the `WHERE` reads | After a final `DELETE` of an hour and any drop, it would block the hour's corrected rows. |
| A hash for each column | Each value could be guessed by itself. |
| **Sums from which the catalog can cancel a column** | Chosen, as `RowSums`. Each drop uses up one sum. A tombstone has four to spare, which take 32 bytes, and those give way first under the unchanged bounds. |

Leaving a column out is dangerous the other way round: a spared row may then equal an erased one, and a backfill would lose it. One rule prevents that in both cases: a tombstone
fits only rows that its statement would have matched. So a column that the statement read cannot be dropped. And an added column is left out only if the `WHERE` holds with every term that reads
it taken as false. `id = 7 OR email = 'a'` leaves a later `email` out for id 7, and `email IS NULL` does not.

A segment's width tells which columns its rows predate, but only until it is rewritten, and a rewrite gives its entries new commits too. So an added column records the end of the table's last bucket, or of the present one.
Treating every trailing null as unknown would need no record, but it drops a new event that fills an original column which the erased one left empty.

On four busy cores, in one run, erasures of 60,000 and 480,000 narrow rows took 1.5 s and 3.7 s to commit. A backfill of 600,000 rows that met all those tombstones took 3.7 s.

Columns that 0.5.0 added have no such record, which is part of [N3001](bugs/N3000-erased-rows-with-other-values.md). An ordinary `UPDATE` before the erasure hid the values that the event gives, which is [N2162](bugs/N2162-updated-row-is-resent.md).

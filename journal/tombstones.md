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

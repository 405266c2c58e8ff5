# What a copy lacks

## The problem

A table is rebuilt by one job or many, while its original goes on taking files and corrections. The catalog knew only when the last job had read it.
So a swap undid corrections ([N4378](bugs/N4378-any-update-of-a-copy-passes-a-swap.md)) and skipped files ([N4375](bugs/N4375-file-between-pieces-is-skipped.md)).

## Options

These were judged on paper, and only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Refuse any swap after a correction, until that interval is copied again. | Sound, but the manual's way of making a correction in both tables would stop working. |
| Count each table's corrections. | One `UPDATE` of the copy would still stand for an erasure. |
| Search the copy for the original's tombstones. | It needs a job for each swap, and ordinary corrections leave none. |
| **Compare digests of the statements.** | Chosen. Backfills have no statement, and count as the same if their intervals are. |
| Store the times of each file's rows. | A command's load comes in batches, and the records of 0.6.0 have none. |
| **Note when each piece was read, and see which buckets have gained rows since.** | Chosen. It serves corrections and files alike. Where it cannot tell, the swap is refused. |

Both lists are bounded, at 128 pieces and 64 corrections. The oldest neighbours become one, in a way that can only refuse more. So that this does not stop a long copy beside hourly corrections of today, a piece counts as untouched unless one of its buckets has been replaced since.
The first digest was of the text alone. But `DELETE ... WHERE id IN (SELECT id FROM requests)` does something else each day, so it now covers the other tables' state, and the clock if that is read.
The order of two corrections is not compared, so two that do not commute must be made in the same order in both tables.

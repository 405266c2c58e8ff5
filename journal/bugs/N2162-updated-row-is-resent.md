# N2162: an erased event came back if its row had been updated

**Cause.** A plain table knows an erased row by a hash of its stored values. An `UPDATE` before the erasure, or a changed `path` or `expr`, made those differ from
the event's, so the resent event matched no tombstone. Unique tables go by the event's identity instead.

| Option | Verdict |
| --- | --- |
| Keep the erasure's condition | It holds the erased values in the clear. |
| Hash only the time and the columns that the condition read | It would delete `RowSums`. But after a final `DELETE WHERE country = 'DE'` it drops strangers' late events of the same millisecond, which is a loss. |
| Also hash the rows that the undo history still holds | Exact, but only for a day, while Kafka keeps a week. |
| Store each updated row's first hash in a hidden column | Exact, for a new format and 8 bytes a row. Not built. |
| **The catalog marks each column that was ever restated, and tombstones leave it out** | Chosen. A column that the condition read still counts, so a tombstone fits only rows that the statement would have taken. |

The price is that a new event is dropped if the erasure would have matched it, and it differs from an erased row only in restated columns. Its time must be equal too.

A statement restates the columns that it does not hand on as stored, provided that it hands on the time. Otherwise `SELECT DISTINCT *` would mark every column, and leave only the second option above.

**What remained.** Nobody tells the table which columns a backfill from files has changed. That is [N3001](N3000-erased-rows-with-other-values.md).

`REPLACE` statements now pass their results through the tombstones too, as backfills did. Before, one that read a staging table brought erased rows back.

**Tests.** `TombstonesTest`.

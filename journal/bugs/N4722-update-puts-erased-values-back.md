# N4722: an `UPDATE` put erased values back

**Found by** an independent tester (a model), as a lead.

**How it showed.** After a final `UPDATE`, an `UPDATE ... FROM` an older staging table gave the row its erased value again.

**Cause.** Edits never looked at tombstones.

**Fix.** An edit fails if a segment would have more rows that fit a final `UPDATE`'s tombstones than it had. Counting leaves alone the later rows that only look like erased ones.
A `REPLACE` of the table's own rows looked only at whole rows, so it did the same if it changed another column too. It now heeds all tombstones of the columns that it changes.

**Cost.** Only a table with such tombstones pays, by hashing the segments that an edit rewrites.

**Test.** `TombstonesTest.anUpdateDoesNotPutErasedValuesBack`.

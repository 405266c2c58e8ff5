# N4201: an erased event came back under another definition

**Found by.** Two independent testers (models), on real processes of 0.6.0.

**How it showed.** After a new `expr`, `path` or `field`, a widening to `json`, or a swap with such a table, the very same event was stored again.

**Cause.** The change marked the column for later erasures only. The present digests kept the value that the old definition had given.

**Fix.** The change adds digests without the columns that `RereadColumns` finds, from the spare sums. A row that fits one is refused. The catalog now follows which expressions name a changed column, since taking all derived columns for changed would use up the spares at once.

**Cost.** One more tombstone for each erased row. A change of more columns than there are spares, at most four, gets 409.

**Test.** `TombstonesTest.anEventStaysErasedThoughAColumnIsLaterReadOtherwise`, and `RandomErasuresTest`.

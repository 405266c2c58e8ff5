# N4200: a tombstone dropped new events with a 200

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** After one `UPDATE` of another month and an erasure, a stranger's event of the same day got `filtered: 1`. A backfill of 1,000 redacted rows stored none.

**Cause.** A digest left out each column that was ever restated or added, and whatever fitted it was dropped.

**Fix.** Only a row that equals the erased one is dropped. One that fits the shorter digest is refused, or rejected by a stream. See [the rule for tombstones](../tombstones-that-doubt.md).

**Cost.** An erased event that comes again after such a change now fails its batch, unless the undo history still had its values. Rows with restated columns take a third tombstone.

**Test.** `RandomErasuresTest`, which fails for 264 of 300 seeds on 0.6.0, and `TombstonesTest`.

# N4450: a tombstone dropped the update of a key that the erasure had spared

**Found by.** An independent tester (a model), on real processes.

**How it showed.** In a dimension table, an `UPDATE` reopened a closed account, and then all closed accounts were erased. The next row that closed the account got 200, and it stayed open. Release 0.6.0 stored that row.

**Cause.** Since [N4209](N4209-erasure-after-a-delete.md), each matching row of the undo history got a digest that drops. A dimension table's key can return to an earlier row, and nothing tells that from an old copy.

**Fix.** Such a row gets a digest that refuses, unless the table itself had that row.

**Cost.** The spared key cannot get that very row until the tombstones are deleted. Leaving out the digest would allow it, but the erasure would have to read every key of the table.

**Test.** `DimensionSealTest.aSparedKeyThatReturnsToAnEarlierRowIsRefusedAndNotDropped`.

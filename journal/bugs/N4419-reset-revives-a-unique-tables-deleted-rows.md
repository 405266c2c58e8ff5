# N4419: a reset brings back the rows that were deleted from a unique table

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** After a `DELETE` had halved a total, a reset to `earliest` needed no `readAgain`, and the total was whole again.

**Cause.** `ResetRules.requireNoRepeats` exempts every unique table, but a deleted row's event is no repeat.

**Fix.** The catalog lists each table's corrections, and a unique table that has had one is guarded like any other. So is one in which 0.6.0 replaced a bucket.

**Cost.** Such a reset needs `readAgain`, even if the correction removed no row. With it, the removed rows do come back.

**Test.** `KafkaStreamTest.aResetDoesNotBringAUniqueTablesDeletedRowsBack` failed before.

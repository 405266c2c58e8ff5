# N4419: a reset brings back the rows that were deleted from a unique table

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** After a `DELETE` had halved a total, a reset to `earliest` needed no `readAgain`, and the total was whole again.

**Cause.** `ResetRules.requireNoRepeats` exempts every unique table, but a deleted row's event is no repeat.

**Still open.** The catalog would have to remember whether a job has ever removed rows from the table. No fix has been tried.

**Test.** `KafkaStreamTest.aResetDoesNotBringAUniqueTablesDeletedRowsBack`

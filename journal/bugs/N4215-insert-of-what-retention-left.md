# N4215: `INSERT ... SELECT` stored a total of what retention had left

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** Ten days of 100 were stored as 400, with a 200. The same query in a `REPLACE` got 409. Exports lacked the guard too.

**Cause.** Only corrections called `RetentionGuard`.

**Fix.** An `INSERT` collects its query's scans, and checks them before it stores anything. An export's worker checks each scan. Both may copy the rows that are left, and an `INSERT` may read archived days.

**Cost.** An `INSERT` asks the metadata leader twice more. One with a join or a subquery needs a lower bound on each table that has lost rows. One that reads a named snapshot is not checked.

**Test.** `SilentDropsTest.neitherAnInsertNorAnExportAddsUpWhatRetentionHasLeft`.

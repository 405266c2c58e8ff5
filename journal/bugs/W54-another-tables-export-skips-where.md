# W54: another table's export skipped the filter and the masks

- **Found by:** an independent tester, which was a model.
- **How it showed:** a raw table's Parquet export brought fraud and plain addresses into a table that drops and masks them.
- **Cause:** any Parquet that Varve wrote, or that had `__time`, counted as rows of the table that read it.
- **Fix:** the mark names its table, and what the rows are is [decided once for a file](../events-or-stored-rows.md). Parquet that names no table is refused where the two readings differ.
- **Test:** `ProvenanceTest.anotherTablesExportIsEvents`, and `parquetThatNamesNoTableIsTakenOnlyWhereItHasOneReading`.
- **Cost:** some of 0.4.0's Parquet exports need `rows`. Its mark `true` names no table, and still means stored rows in any.

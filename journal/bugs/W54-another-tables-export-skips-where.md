# W54: another table's export skipped the filter and the masks

- **Found by:** an independent tester, which was a model.
- **How it showed:** a raw table's Parquet export brought fraud and plain addresses into a table that drops and masks them.
- **Cause:** any Parquet that Varve wrote, or that had `__time`, counted as rows of the table that read it.
- **Fix:** the mark names its table, and what the rows are is [decided once for a file](../events-or-stored-rows.md). Other programs' Parquet with `__time` is refused where the two readings differ.
- **Test:** `ProvenanceTest.anotherTablesExportIsEvents`, and `parquetThatNamesNoTableIsTakenOnlyWhereItHasOneReading`.
- **Cost:** the files that 0.4.0 wrote [name no table](N1362-old-exports-name-no-table.md), and are read as before.

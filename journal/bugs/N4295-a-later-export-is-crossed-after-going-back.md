# N4295: an export's columns are crossed once a restore has taken an exchange of names back

Found by an independent tester (a model).

**How it showed.** Two columns exchanged their names after a backup. The rows since were exported, and loaded again after going back. The load gave no warning, and put each column's values into the other. A promotion did the same.

**Cause.** `ExportedNames.requireSame` compares the export's mark only if the table itself has a name that has passed. No history takes a definition back, but a restore does.

**Fix.** A mark with an ending is refused by a table that has none.

**Cost.** Such an export also needs `--rows stored` for a new table of the same name, which cannot be told from a restored one.

**Test.** `OtherNamesTest.anExportIsRefusedOnceARestoreHasTakenItsExchangeOfNamesBack`.

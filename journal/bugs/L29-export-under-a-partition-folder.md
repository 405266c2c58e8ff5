# L29: an export under `region=EU/` came back empty, or with nulls

- **Found by:** an independent tester, which was a model.
- **How it showed:** with `region` unstored, a backfill of such a folder succeeded with no rows, or with a null derived column.
- **Cause:** each step guessed for itself whether a marked row fed it. The folder's value counted as feeding, so the step ran on the other, missing inputs.
- **Fix:** what the rows are is [decided once for a file](../events-or-stored-rows.md). Stored rows meet no step, and ignore folders that name unstored columns. Another table's export that lacks an input is refused.
- **Test:** `ProvenanceTest.anExportComesBackWholeWhateverTheDefinitionWasAndIs`, and `anotherTablesExportIsEvents`.
- **Cost:** a copy into a table of another name needs `rows` to be `stored`.

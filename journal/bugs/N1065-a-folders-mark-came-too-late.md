# N1065: a folder `__varve_export=true` got CSV refused

- **Found by:** an independent tester, which was a model.
- **How it showed:** it happened if a derived column had a field's name.
- **Cause:** the header was matched as for events, before the folder gave each row its mark.
- **Fix:** what the rows are is [decided once for a file](../events-or-stored-rows.md), before its header is matched.
- **Test:** `ProvenanceTest.aFolderCanMarkCsvAsExported`.
- **Cost:** none.

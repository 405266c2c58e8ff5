# N1060: a text export from before a table's first `expr` or `where` was read as events

- **Found by:** an independent tester, which was a model.
- **How it showed:** the later definition changed or dropped its rows.
- **Cause:** only tables with a transform marked their exports.
- **Fix:** every export has the mark, and it is [decided once for a file](../events-or-stored-rows.md). A plain table's text export by 0.4.0 has the bytes of events, so only `--rows stored` can tell. A backfill over those rows asks for that, and a load cannot know to.
- **Test:** `ProvenanceTest.anExportComesBackWholeWhateverTheDefinitionWasAndIs`.
- **Cost:** one more field in the CSV and NDJSON exports of plain tables.

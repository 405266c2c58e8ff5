# N1011: a query's rows were filtered again in a replace

- **Found by:** an independent tester, which was a model.
- **How it showed:** a row that a correction had moved outside the `where` was dropped when it was uploaded again.
- **Cause:** if the filter reads only stored columns, events and stored rows have the same fields, and they were taken for events.
- **Fix:** the request can say it, and it is [decided once for a file](../events-or-stored-rows.md). If nothing says it, a replace refuses to drop such a row.
- **Test:** `ProvenanceTest.aReplaceAsksBeforeItDropsARowThatMayHaveBeenCorrected`.
- **Cost:** a backfill of events that such a table filters needs `rows` to be `events`.

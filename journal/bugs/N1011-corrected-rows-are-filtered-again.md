# N1011: a query's rows were filtered again in a replace

- **Found by:** an independent tester, which was a model.
- **How it showed:** a row that a correction had moved outside the `where` was dropped when it was uploaded again.
- **Cause:** if the filter reads only stored columns, events and stored rows have the same fields, and they were taken for events.
- **Fix:** the request can say it, and it is [decided once for a file](../events-or-stored-rows.md). If nothing says it, a replace refuses to drop such a row.
- **Test:** `ProvenanceTest.aReplaceAsksBeforeItDropsARowThatMayHaveBeenCorrected`.
- **What the first fix broke:** every scheduled backfill of events that such a table filters. A backfill now notes the doubt, and is refused only if its interval has a row that the filter would drop (`LakeTest.eventsAreFilteredUnaskedUnlessTheIntervalHasRowsLikeTheDroppedOnes`). An unmarked row that was moved outside the filter in the file itself is dropped, as in 0.4.0.
- **Cost:** one query for such a backfill. An external replace's part, which sees no hidden rows, needs `rows` to be `events`.

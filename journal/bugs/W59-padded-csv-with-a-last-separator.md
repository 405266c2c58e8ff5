# W59: padded CSV whose lines end in a separator kept its spaces

- **Found by:** an independent tester, which was a model.
- **How it showed:** `DE` was stored as `' DE'`.
- **Cause:** the empty cell after the last separator had to start with a space too.
- **Fix:** empty cells of the header say nothing about padding.
- **Test:** `CsvTest.readsLikeTheCleanFile`.
- **Cost:** none.

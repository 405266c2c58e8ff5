# N1064: a query's NDJSON left columns with a `path` null

- **Found by:** an independent tester, which was a model.
- **How it showed:** rows that were queried and uploaded again lost those values.
- **Cause:** a result has columns' names, and NDJSON was read by paths alone.
- **Fix:** stored rows are read by name and by path. A batch that does not say what it holds, and has a column's name in place of its path, is refused. An earlier attempt only refused, and left no way to send such rows, or sparse events, as NDJSON.
- **Test:** `ProvenanceTest.aQuerysJsonFillsAColumnThatHasAPath`.
- **Cost:** a batch of events that has a field with a column's name, and never that column's path, needs `rows` to be `events`.

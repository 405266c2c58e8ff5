# L28: a file without the filter's column emptied its hours

- **Found by:** an independent tester, which was a model.
- **How it showed:** a backfill with `allowEmpty` left 100 of 1,000 rows, since one file called `micros` `price`.
- **Cause:** the guards saw only the rows that `where` had kept. The file counted as empty, and empty files lack nothing.
- **Fix:** the survey notes that rows were dropped, and which of the filter's fields the file names, also unstored ones and through derived columns. A backfill is refused if both hold, unless `allowNull` names the column. An append is refused if the file lost every row. Refusing every header that lacks such a field was considered, but `is_fraud IS NULL OR ...` is rightly used with older files.
- **Test:** `ProvenanceTest.aFileThatLacksWhatTheFilterReadsEmptiesNothing`.
- **Cost:** one more flag in a helping worker's reply. A worker of 0.4.0 does not send it, so the guard is whole once all are upgraded.

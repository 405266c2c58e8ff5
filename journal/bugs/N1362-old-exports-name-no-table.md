# N1362: the exports of 0.4.0 name no table

- **Found by:** an independent tester, which was a model.
- **How it showed:** the first fix of W54 refused 0.4.0's lake exports wherever they could also be read as events, so their own tables refused them.
- **Cause:** such a file has the same bytes whether it comes from this table, or from a raw one with the same columns. No rule can load the one whole and filter the other.
- **Fix:** stored data must open whole, so such a file counts as stored rows if the table stores all its columns, as it did in 0.4.0. **Still open:** another table's export by 0.4.0 then skips `expr` and `where`, unless `rows` is `events`. Exporting it again cures that.
- **Test:** `ProvenanceTest.andWhatItsJobsExported`. `anotherTablesExportByRelease040IsEvents` is marked.
- **Cost:** W54 remains for those files.

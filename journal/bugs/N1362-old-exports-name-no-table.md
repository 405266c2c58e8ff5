# N1362: the exports of 0.4.0 name no table

**Found by** an independent tester, which was a model.

**How it showed.** The first fix of W54 refused 0.4.0's lake exports wherever they could also be read as events, so their own tables refused them.
We then counted them as stored rows, as 0.4.0 did, and so another table skipped its `expr` and `where`.

**Cause.** Such a file has the same bytes whether it comes from this table, or from a raw one with the same columns.
We wrongly concluded that nothing can tell them apart. The export's `manifest.json` has its query.

**Fix.** That query is planned against this table alone. If it plans, the rows are stored ones. If it asks for another table, they count as that table's.
The manifest does not say whether that one had a transform, so rows that this table would change are refused, with the two ways to say what they are.
So are those of a file without its manifest, or of a join, unless they lack a field that events need.

**Not taken.** The job's record names the table too, but is soon forgotten, and another cluster has none. Taking other tables' rows as events would transform a twin's rows twice.

**Left, with no fix.** The command of 0.4.0 marked a transformed table's rows as `true`, and wrote no manifest. Its manual also tells users to write `true` for stored rows.
Another table's file therefore has the same bytes as one that must load whole, and nothing beside it differs.

**Test.** `ProvenanceTest.andWhatItsJobsExported`, `anotherTablesExportByRelease040SkipsNoTransform` and `withoutItsManifestItIsTakenOnlyWhereItHasOneReading`. The last case is marked there too.

**Cost.** A table's own unmarked Parquet needs `--rows stored` if it has no manifest, and the table would change its rows.

# N4064: an export was misread once its table was renamed or rebuilt

**Found by** an independent tester (a model).

**How it showed.** An export in cents was taken for a decimal, so 12.50 became 1250.00. A current export had two columns crossed.

**Cause.** An export names its table. Under another name it counted as events, which nothing checks, and a rebuilt table had forgotten that names had passed between its columns.

**Fix.** A table in which a name has passed asks what the rows are, if their export names another table. Generations count across a swap, as they do for tenants' filters. The table's id in the mark would have told nothing after an undone drop, a rebuild or a move to another cluster.

**Cost.** Such files need `--rows`.

**Test.** `ProvenanceTest.anExportIsNotTakenUnaskedOnceANameHasPassedThoughItsTableIsRenamedOrRebuilt`.

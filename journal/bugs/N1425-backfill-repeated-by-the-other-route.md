# N1425: a backfill that was repeated by the other route discarded late rows

**Found by** an independent tester, which was a model. It backfilled a folder, appended a row, and named the same folder as a `file://` URI. The row was gone, without `--again`.

**Cause.** The command knew its files by their bytes and rows, and the router by their number and size. Neither read the other's records.

**Fix.** Both can tell the number and the size. The command looks for a lake job with those, and leaves a mark with them, for which the router asks the catalog.
A mark holds no value, so a second one names the number of rows too. If only the first is found, the interval has changed.

**Not taken.** The command could list a `file://` folder itself. That misses files that were copied to S3, and requests over HTTP.

**Test.** `BackfillRerunsTest.aBackfillIsKnownWhetherTheCommandOrTheLakeReadsItsFolder`.

**Cost.** Two more commits and remembered producers for each local backfill of an interval. If a unique table dropped repeats, a lake repeat needs `--again` even when nothing has changed.

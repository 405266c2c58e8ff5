# N4390: a repeated `REPLACE` takes the rows that came since its first try

**Found by** an independent tester (a model).

**How it showed.** A `REPLACE` that read another table got 409 for a stalled stream. Seven rows were appended, and the repeat with the same `requestId` replaced them. With no stall they stayed.

**Cause.** Only backfills and locks have a cut that belongs to their id. A SQL job cuts when a worker claims it.

**Fix.** A job's record notes that it has been asked for again. From then on, `LateCutRules.admitRepeat` refuses a `REPLACE` whose hours have gained rows or been replaced since the first try, or hold live rows.
A first try is not judged, so it may still wait for a lagging stream. Nor is a `REPLACE` that only maps its own rows one by one, since it treats the later rows as an `UPDATE` would.
Keeping the first cut would need a backfill's arrival, with Kafka's ends, for a statement that may read its own table. That was not built.

**Cost.** The repeat is also refused for a lagging stream's backlog of those hours, which may be older than the request, and its sender must use a new id.
As for a first try, the job cuts at its lock, so it covers the rows that come while it is queued. The first try counts from its entry in the log.

**Test.** `RequestRulesTest.aRepeatedReplaceStatementKeepsWhatCameSinceItsFirstTry`, and the three that follow it.

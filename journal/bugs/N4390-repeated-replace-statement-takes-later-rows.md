# N4390: a repeated `REPLACE` takes the rows that came since its first try

**Found by** an independent tester (a model).

**How it shows.** A `REPLACE` that read another table got 409 for a stalled stream. Seven rows were appended, and the repeat with the same `requestId` replaced them. With no stall they stayed.

**Cause.** Only backfills and locks have a cut that belongs to their id. A SQL job cuts when a worker claims it.

**Open.** Refusing a repeat whose hours have gained rows would also refuse every repeat that waited for a lagging stream, and a `REPLACE` that reads those rows itself.
A statement that does not read its own table needs a backfill's cut, with Kafka's ends. That was not built.

**Test.** `RequestRulesTest.aRepeatedReplaceStatementKeepsWhatCameSinceItsFirstTry`, which is expected to fail.

# N4541: 13 kinds of expression silently differ from Postgres

**Found by** a review of the journal and the manual, by a model.

**How it showed.** [The manual](../../docs/guides/clients.md#differences-from-postgres) lists them. The test has one case of each, whose answer was checked on PostgreSQL 15.

**Cause.** Statements over that protocol are translated into Varve's SQL, whose functions, casts and orders keep their own meanings.

**Not fixed.** No fix has been tried since that review. The marked test is `PostgresTest.anExpressionGivesWhatItDoesInPostgres`.

# N4541: 13 kinds of expression silently differ from Postgres

**Found by** a review of the journal and the manual, by a model.

**How it showed.** [The manual](../../docs/guides/clients.md#differences-from-postgres) lists them. The test has one case of each, whose answer was checked on PostgreSQL 15.

**Cause.** Statements over that protocol are translated into Varve's SQL, whose functions, casts and orders keep their own meanings.

**Fix.** Statements over Postgres are bound in [a mode of the binder](../postgres-meanings.md), which gives Postgres's figure or an error. `PostgresTest.anExpressionGivesWhatItDoesInPostgres` and `whatWouldDifferIsAnError` show it.

**Cost.** Answers over that protocol change for programs that relied on Varve's meanings. A sum of `bigint`s and a result of `EXTRACT` arrive as `numeric`.

**Still open.** Emoji, a quotient's digits after the 16th, the choice among a pattern's alternatives, an array as text, and a sum of constants that are `bigint`s there. Most need changes to the engine or new types of results. The marked test is `PostgresTest.soDoEmojiLongQuotientsAndAlternatives`.

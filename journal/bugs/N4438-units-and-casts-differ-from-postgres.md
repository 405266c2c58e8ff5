# N4438: some units and casts differ from Postgres's

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A century began in 2000, `69` was 1969, `INTERVAL '1.5' DAY` and `timestamptz(0)` kept their fractions, a double was spelled `3.0E7`, and `GREATEST` of booleans was a number.

**Cause.** Not traced for each. A query over Postgres is bound as any other is.

**Fix.** Each has Postgres's meaning in [a mode of the binder](../postgres-meanings.md).

**Test.** `PostgresTest.soAreRareUnitsAndCasts`.

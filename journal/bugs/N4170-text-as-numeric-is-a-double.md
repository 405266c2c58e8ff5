# N4170: text that is cast to a bare numeric is a double

**Found by.** An independent tester (a model).

**How it showed.** `ROUND(s::numeric * 0.70, 2)` gives 0.8 for 1.15, and Postgres 0.81.

**Cause.** A decimal's scale is part of its type, and text has none.

**Fix.** Over Postgres it now has that meaning, by [a mode of the binder](../postgres-meanings.md). The same statement over HTTP keeps its answer.

**Test.** `PostgresTest.textThatIsCastToNumericStaysExact`

# N4164: some names that Postgres takes were refused or lost

**Found by.** An independent tester (a model).

**How it showed.** `"public"."sales"` was not found, `CREATE TABLE` refused `INT8` and seven other types of the manual, and `CAST(n AS text)` was named `?column?`.

**Cause.** The dialect knew only the unquoted schema and the bare column. The parser of definitions has its own list of types.

**Fix.** Each knows the other spellings too.

**Cost.** None.

**Test.** `PostgresTest.aParameterWithoutATypeTakesThatOfItsPlace`, `aPlainTransactionReadsTheLatestCommit` and `aColumnKeepsItsNameThroughACast`

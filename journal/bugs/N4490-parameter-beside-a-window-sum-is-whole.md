# N4490: a parameter beside a window's sum or a rounded number was whole

**Found by.** An independent tester (a model), who tested the fix for N4151.

**How it showed.** For a `bigint` of 7 and an untyped 2, `SUM(n) OVER () / $1` and `ROUND(n, 2) / $1` gave 3. Postgres and 0.6.0 give 3.5. `SIGN(n) * $1` refused 0.5.

**Cause.** That fix gave Postgres's finer type to a plain `SUM`, but not to that of a window. It also missed `ROUND`, `TRUNC`, `FLOOR`, `CEIL`, `SIGN` and `DIV`, which never give a `bigint` there.

**Fix.** All of them pass through `Blanks.neverWholeInPostgres`.

**Cost.** Such a parameter is described as a `numeric`, also where Postgres says `double precision`.

**Test.** `TypingTest.anOpenParameterTakesTheTypeOfItsPlace`

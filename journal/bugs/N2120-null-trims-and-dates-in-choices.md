# N2120: a trim ignored a null, and a choice hid a date without quotes

**Found by** two independent testers, which were models.

**The trim.** `LTRIM('aab', NULL)` gave `aab`. That was on purpose, since Druid 33 does so, but the manual says that null gives null, and `TRIM(BOTH NULL FROM s)` gave null.
The manual now holds, and `docs/druid.md` lists the difference. `NullArgumentsTest` gives each argument of each registered function, and of 32 forms that the binder builds,
a bare null, a typed null and a null from a row. Only the three trims failed it.

**The date.** `__time >= COALESCE(NULL, 02/2027)` matched every row. The guard looked only at the top of the expression, and the choice was typed as a `BIGINT` whose value, 0, is a permitted open end.
`COALESCE(n, 20261101)` passed in a write too.

**Fix.** Where a number becomes a time, each number that it may be becomes one, so each is checked (`Outcomes`). A constant is a date without quotes if one is anywhere in it and its value is at most 9999.

**Second fix.** A tester got such numbers past the guard in `(SELECT 11/2026 FROM t LIMIT 1)` in a union under `NOT IN`, and from an outer join's optional side. The last was a regression of the operator plans. All three are now checked.

**Left.** A write still takes `(SELECT EXTRACT(EPOCH FROM MAX(__time)) FROM t) > 20261101`, and a written number that comes out of a grouping, or of a union in `FROM` (the last two by reading).

**Not chosen.** Refusing every number beside a time is what DuckDB does, but Druid's clients and our manual compare times with epoch milliseconds.
Refusing `month/year` anywhere in a write would refuse `2048/8`.

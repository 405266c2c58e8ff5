# N4440: a null `DECIMAL` parameter makes a division truncate

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `COALESCE(?, 7) / 2` is 3.5 with the decimal 7, and 3 with a null decimal. Over Postgres it no longer shows.

**Cause.** Not traced. The null seems to lose its type's scale, and so counts as a whole number.

**Still open.** No fix has been tried.

**Test.** `StrictWritesTest.aNullParameterIsStillADecimal`

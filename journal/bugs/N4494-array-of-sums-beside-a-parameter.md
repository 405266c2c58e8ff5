# N4494: an array of a sum was refused in a statement with an untyped parameter

**Found by.** An independent tester (a model), who tested the fix for N4151.

**How it showed.** `SELECT ARRAY[SUM(n), COUNT(*)] FROM t WHERE s = $1` failed with "not a DECIMAL", and so did `ARRAY_CONTAINS(hours, EXTRACT(HOUR FROM __time))`. 0.6.0 had no such refusal.

**Cause.** While parameters are inferred, those results stand as decimals, which no array holds.

**Fix.** In that pass an array takes them as whole numbers. A true decimal is still refused, by the binding that follows.

**Cost.** None.

**Test.** `TypingTest.anOpenParameterTakesTheTypeOfItsPlace`

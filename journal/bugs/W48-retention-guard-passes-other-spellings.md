# W48: totals of a month that retention has cut pass the guard

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** Five spellings of a month, such as `YEAR` and `MONTH`, billed 18 of 28 into an empty table. Only a range of `__time` was refused. Writing the tests showed that an `UPDATE` from such a sum passed too.

**Cause.** For a scan without a lower bound, `RetentionGuard` listed what was known to be bad. Most of that was checked only for the last scan of a `REPLACE`.

**Fix.** It lists what is safe: a scan that cannot reach dropped times, a copy of rows with their own times that hides none, and a list of values to look in.
The last stays because the manual promises it. It holds only if time has no say in the list, and if joined rows cannot be added up later. Each part is judged as it runs, so edits are covered.

**Test.** `RetainedSourceTest.aFirstTotalIsRefusedOrWholeHoweverItIsSpelled` and `anUpdateIsGuardedAsAReplaceIs`.

**Cost.** Some harmless jobs now need a lower bound or `acceptLoss`: a first rollup of all that is kept, and a join in which the source is the larger side or whose result is aggregated.

**Still open.** Another independent tester passed the new guard with a sum over a join with `(SELECT id, LATEST(n) ... GROUP BY id)`, with `HAVING MAX(__time)`, and with the source's time in `ON`.
`RetentionGuard.check` counts only parts without aggregates as joined, and `givesOnlyValues` looks at neither `HAVING` nor the aggregates. The first form has a test that is expected to fail.

# W48: totals of a month that retention has cut pass the guard

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** Five spellings of a month, such as `YEAR` and `MONTH`, billed 18 of 28 into an empty table. Only a range of `__time` was refused. Writing the tests showed that an `UPDATE` from such a sum passed too.

**Cause.** For a scan without a lower bound, `RetentionGuard` listed what was known to be bad. Most of that was checked only for the last scan of a `REPLACE`.

**Fix.** It lists what is safe: a scan that cannot reach dropped times, and a copy of rows with their own times that hides none. Each part is judged as it runs, so edits are covered.

**What failed.** The first fix kept a third kind, a list of values to look in, because the manual allowed it. It tried to tell such a list from a total by the part's plan.
Another tester passed that with a sum over a join with `(SELECT id, LATEST(n) ... GROUP BY id)`, with `HAVING MAX(__time)`, and with the source's time in `ON`. It also refused a harmless `ORDER BY` in a list.

Three more cases would not have helped, since the plainest lookup is unsafe too. `DELETE ... WHERE id NOT IN (SELECT id FROM source)` deletes the rows whose ids retention has dropped, and a join
writes a null for each. A list of fraud that is meant to expire has the same plan as clicks that are missed. Only the user knows which it is, so now the statement says so, with a lower bound or `acceptLoss`.
That halved the guard.

A tester then found joins refused that did give a bound, in `WHERE` or an outer join's `ON`, because the planner applied it only after the scan. A write's join now passes a literal bound on to that scan.
A computed bound may still need a subquery.

**Test.** `RetainedSourceTest.aFirstTotalIsRefusedOrWholeHoweverItIsSpelled`, `aLookupFailsUnlessItAcceptsTheLoss` and `aDeleteByAListNeedsALowerBoundOnTheListsTimes`.

**Cost.** Some jobs that were meant to read whatever is kept now need a lower bound or `acceptLoss`: a first rollup, and a lookup. Tables from which retention has dropped nothing are not affected.

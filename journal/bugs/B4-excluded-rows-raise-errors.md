# B4: excluded rows raise errors

**Found by** an independent tester, which was a model.

**How it showed.** `Division by zero` came from rows that `WHERE`, `CASE` or `FILTER` excluded, depending on `clusterBy` and `fastPaths`.

**Cause.** Five rewrites computed early, and filters ran in another order on the fast path.

**Fix.** Each is covered by one of four rules.

- A plan that groups or computes early is a `Shortcut`: if values make it fail, the plain plan runs, and only its errors count. That covers joins,
  unions, grouping sets, lookups on a key, and partial sums that overflow.
- A filter's term that fails goes last and is tried again. Conditions of `CASE` and `FILTER` are filters, which covers `DELETE`.
- A constant whose arithmetic fails raises its error only when a row reaches it. A tenant's filter is excepted, since later terms could then tell of
  other tenants' rows.
- Beside windows, what is guarded and may fail is computed after them.

Rows past a `LIMIT` may still raise errors, depending on the order in which they are read. Ties go by the selected columns, so those cannot wait until
the end. The first sort key turns rows away with and without `fastPaths`.

**Test.** `ExcludedRowsTest`.

**Cost.** A failing query may run twice. Merged groups take one more pass on the router.

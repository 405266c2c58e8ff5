# C31: 990 columns in `unique` freeze a router

**Found by** an independent tester, which was a model.

**How it showed.** The `PUT` took 14 s, during which the router answered no query and lost its session. Each append took 17 s.

**Cause.** For each column, `isInIdentity` looked up every column of the identity by a linear search. The catalog also added up a segment's totals once for each such column.

**Fix.** The column's name is looked for in the lists, the identity's indexes come from a map, and the totals are made once.

**Test.** `WideIdentityTest`, which ran into its limit of 20 s before.

**Cost.** None.

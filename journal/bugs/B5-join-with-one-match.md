# B5: joins with one match a row are refused past a million rows

**Found by** an independent tester, which was a model.

**How it showed.** `FROM ev, advs WHERE adv = id`, `advs LEFT JOIN ev`, and the rate that was valid at the time got 413.

**Cause.** Only unique keys in `ON` made a lookup. Any other join sent every row to the router.

**Fix.** An equality in `WHERE` is a key too. A join that is too large for the router runs in layers: layer i has each key's i-th row, so it is a
lookup, and the join is the union of the layers and of the unmatched rows that it keeps. That needs no proof that a row has one match.

A key may repeat 48 times, since each layer costs a scan. The manual promised any join with one match a row, so that is not yet wholly met.

**Test.** `RewritesTest.theLargerSideOfAJoinMayHaveAnySize`.

**Cost.** Such a join first fails on the router, and then takes a scan for each layer.

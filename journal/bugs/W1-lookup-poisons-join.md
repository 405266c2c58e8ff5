# W1: one query's `LOOKUP` makes another's join lose rows

**Found by** an independent tester, which was a model.

**How it showed.** After a `LOOKUP`, a cross join with the same table joined only its first row, and a `DELETE` with both hit other rows.

**Cause.** A batch's digest (whether its keys are unique, and its encoded columns) was cached by the batch alone, but depends on how many of its
columns are keys.

**Fix.** The number of keys is part of the key. The keys of the other caches of planning were read for the same mistake: shapes, templates and their
assumptions, tenants' parsed filters, the router's lookups, decoded lookup tables and a statement's started parts. None omits anything that an answer
depends on.

**Test.** `RewritesTest.aLookupAndAJoinOfOneTableDoNotDisturbEachOther`, and `StatementsInTurnTest` on a router.

**Cost.** None.

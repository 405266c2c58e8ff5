# N4412: a correlated `EXISTS` undoes the order of a grouped view

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A filter with `EXISTS` and `LIMIT 2` over a ranking gave the spends 500 and 400. With `IN` it gave 900 and 800.

**Cause.** From the code: `Correlations.joined` makes a join of it, and `HashJoin.pair` hands on matched rows first. `BoundQuery.asRelation` hands an order up only from a subquery that neither groups nor limits.

**Still open.** The outer query would have to sort again by the subquery's keys. No fix has been tried.

**Test.** `NamedQueriesTest.itsOrderSurvivesACorrelatedExists`

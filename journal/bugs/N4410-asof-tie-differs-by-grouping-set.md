# N4410: each grouping set chose its own row of an `ASOF` tie

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** With two equally near clicks, a `ROLLUP` gave campaigns whose bids add up to 15, and a total of 95.

**Cause.** The columns that are read break a tie. `GroupsOfSets.apart` runs the join once for each set, with that set's columns, and `Sharing.throughout` did not know of `ASOF` joins.

**Fix.** `Sharing.throughout` makes each run read all of the right side's columns, as `whereRepeated` does. That ends N4411 too, and covers joins that run in shares.

**Cost.** Such a join reads right columns that the query does not name. This was not timed. Two different queries can still choose different rows of a tie.

**Test.** `NearestTiesTest.inEachGroupingSet`

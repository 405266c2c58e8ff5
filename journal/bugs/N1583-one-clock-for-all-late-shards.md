# N1583: one late shard used up the patience for all others

**Found by** reading `Snapshots` for timers that stand in for facts. It changed no answer.

**How it showed.** In the simulation, both copies of some shards stayed late. Queries on other stores' shards then got 429 at once whenever those were a second behind.

**Cause.** Queries wait 5 s for a shard that the router has left behind. That time counted from when any shard of any table had first been left behind.

**Fix.** `LateSlots` counts it for each slot of each table, from when the router left that slot behind.

**What failed.** Commit 0daf128f counted from when a query first had to wait for the table. The first queries on a table that had long been late then waited 5 s for their refusal,
which failed `CutsTest.aTableThatIsLateHasOnlyItsOwnQueriesRefused`, so it was undone. That test now passes unchanged.

**Test.** `LateSlotsTest` had 10 of 200 queries refused before, and none after. Its first version passed without the fix: it only pushed rows, and the stuck stores had all pushes refused.

**Cost.** While any slot is late, the router looks at every table 20 times a second. That was not timed.

# N1583: one late shard used up the patience for all others

**Found by** reading `Snapshots` for timers that stand in for facts. It changed no answer.

**How it showed.** In the simulation, both copies of some shards stayed late. Queries on other stores' shards then got 429 at once whenever those were a second behind.

**Cause.** Queries wait 5 s for a shard that the router has left behind. That time counted from when any shard of any table had first been left behind.

**Not fixed.** Commit 0daf128f counted it for each slot of each table, from when a query first had to wait for that table. Its `LateSlotsTest` then had no query refused, against 10 of 200.
But the first queries on a table that had long been late waited 5 s for their refusal, which failed `CutsTest.aTableThatIsLateHasOnlyItsOwnQueriesRefused`. So it was undone.
The next attempt should count from when the slot was left behind.

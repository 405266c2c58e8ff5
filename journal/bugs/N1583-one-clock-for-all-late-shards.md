# N1583: one late shard used up the patience for all others

**Found by** reading `Snapshots` for timers that stand in for facts. It changed no answer.

**How it showed.** In the simulation, both copies of some shards stayed late. Queries on other stores' shards then got 429 at once whenever those were a second behind.

**Cause.** Queries wait 5 s for a shard that the router has left behind. That time counted from when any shard of any table had first been left behind.

**Fix.** `LateSlots` counts it for each slot of each table, from when a query first had to wait for that table.

**Test.** `LateSlotsTest` had 10 of 200 queries refused before, and none after. Our first version passed without the fix: it only pushed rows, and the stuck stores had all pushes refused.

**Cost.** The first queries on a table that has long been late wait 5 s for their refusal.

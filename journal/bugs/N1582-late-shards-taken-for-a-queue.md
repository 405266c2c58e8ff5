# N1582: the wait for late shards was taken for a queue

**Found by** looking for the mistake of [N1030](N1030-absence-taken-for-a-queue.md) elsewhere. It changed no answer.

**How it showed.** In the simulation, both copies of a shard were 6 s late and then caught up. Queries on it got 429 from then on, at 40% of those stores' capacity.

**Cause.** The time for which a query had waited in the router for its shards counted as time in a store's queue. So each was overdue before its first leg was sent.

**Fix.** The time counts from when the shards are back.

**Test.** `BrakeTest.slotsThatCatchUpRefuseNothing` had 665 of 4,800 queries refused with the fix of N1580 alone, and none with this one.

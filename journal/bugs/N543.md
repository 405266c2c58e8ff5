# N543: on stores that are short of processor time, a flood harms light queries (fixed)

**Found by** putting back a model in which a store's scans, polls and statuses share one queue.

**How it shows.** Beside heavy queries at five times the capacity, 638 of 4,600 light queries are refused. With a queue for scans alone, none is.

**A wrong guess.** We expected no recovery, as [the brake's first model](../brake.md) showed. That model was not kept, and this one was written anew. In it the flood gets 7,103 answers of a possible 8,000, and light queries are quick again a second after it ends.

**Likely cause,** not confirmed. Light legs wait behind heavy ones, so their windows are blamed too.

**Test.** `BrakeTest.soDoesOneThatHoldsUpAllOfAStoresWork`.

**With the cut in the log.** Stores used to answer at once with `Behind` when their polls were a second late, which drained this queue by accident. Without that the flood's p99 rose from 0.12 to 11.9 s,
and about 3,000 light queries failed. Braking once a status request had timed out, after 1.5 s, left 4.2 s. A router now brakes when a store has answered scans for a second and given no status.
The p99 is 0.12 s again, and 1 light query fails.

## The refusals, traced and fixed

At 2b6947e8, 976 light queries failed. **The likely cause above was wrong:** no light window was blamed, and all 976 were refused as `stores_behind`. A request for the status may rightly take 500 ms, so the router needed
over a second to see the clog. By then the stores had 5 s of scans ahead of their epochs.

A router with over 128 legs at a store now pings it, at most ten times a second. A ping skips the gate. If the store answers scans for 250 ms but not the ping, and its legs would take over 1.2 s at that pace, the router brakes. This replaces the rule on statuses.

| | Light queries refused | Their p99 in the worst second | From the eighth second |
| --- | --- | --- | --- |
| Before | 976 of 4,600 | 5.2 s | 0.12 s |
| After | 0 | 2.3 s | 0.12 s |

**Test.** `BrakeTest.andNoLightQueryIsRefusedWithIt`.

**Still open.** The first test also wants a p99 under 50 ms. In one queue that allows five heavy legs in flight, from the flood's first moment. Refusing so early would refuse a dashboard's panels too.
The router would have to hold legs in a queue of its own, which was not built.

## Fixed

The router now [holds legs](../credit.md), and the first test passes with its limits unchanged.

# A share of each budget for each caller

Clients decide how long a router holds request bodies, unread answers, cursors and JDBC's results. Each had one budget for all callers, so one tenant could
get all others refused (N4350, N4353 to N4355). A caller without a token could do that too, and could even fill the heap (N4356).

## The options

Only the chosen ones were built. The figures for the others are arithmetic.

| Option | Why not, or why |
| --- | --- |
| Charge a body as it arrives, and not by its declared length | A caller then has to send the bytes, which takes a second. An honest upload would be refused halfway. |
| A fixed quarter for each tenant | Cursors had this. Four tenants take all, and so did one, since the last holding could have any size. |
| **A part of what the others have left** | Chosen for bodies, answers and cursors. With a quarter each, 30 greedy tenants settle where an eleventh is free. It needs no list of callers. |
| **Drop from whoever holds most** | Chosen for JDBC. Its clients vanish without a word, so a refusal would punish them for 30 minutes. One caller can still use all of an idle budget. |

`Shares` gives a caller without a token 1/32, a tenant a quarter, a reader half and a writer or an admin 7/8. Without credentials there is one caller, who gets all.

Two exceptions keep sound work from being refused for ever. A writer's only body may be the whole budget, because the least budget is one batch of 64 MiB.
An answer or a result is already made, so it may pass a share that is not yet full. If it would take over half of what is free, it lies outside the budget, and only one may.
The bound is therefore what it was: the budget and one result.

## What failed

The first meter for connections without a token judged them after each read, so that a token would be seen first. With 700 connections of unfinished heads, 5 stayed open and
the heap was nearly empty. With 4,000 the router still ran out of heap. The likely cause is that a closed connection is taken apart only after its loop has read all
others that are ready. The meter now pays for each 256 bytes before the decoder gets them, and the router lives through the same 4,000.

## The cost

The standard run was not timed. Bodies and answers under 16 KiB, and a Postgres connection's first 16 KiB, still touch nothing that is shared. Larger ones take a lock where
they changed an atomic number. A connection has no meter after its first valid token.

# The query log is two rings in each router's memory

## Problem

An operator could not see what a router was running or had run. At 1,500 queries a second a plain ring of a few thousand entries goes
round in seconds, so the one slow query is gone before anyone looks.

## Options

| Option | Verdict |
| --- | --- |
| A table in the cluster | Every query would cause a write, and the log would fail with the quorum, just when it is wanted. Not built. |
| A map of running queries, and a ring of finished ones | Two shared structures touched by every query. Not built. |
| One ring entered at the start, and a second for entries that are running, slow or failed when they are overwritten | Chosen. A quick query costs one atomic increment and one swap. |

Refusals for overload stay out of the second ring, since they would push out the queries that caused them. The line for a slow query
has no literals or parameters, because a log file outlives a final erasure. `sys.queries` does hold the text, until it is overwritten or the router restarts.

`EXPLAIN` works out on the router why a projection was passed over, by asking the stores' own rewriter. Stores report nothing new, so
if a projection would do but was not read, the reason given is the likely one and not an observed one.

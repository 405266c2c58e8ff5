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

## Costs are counted, and not read from the rings (N2140)

The runbook summed `sys.queries` to find the costliest client. At 1,500 queries a second the ring holds 1.4 s, so a sum "over five minutes" named whoever had asked last.

| Option | Verdict |
| --- | --- |
| A longer ring | Five minutes at 40,000 a second are 12 million entries. Not built. |
| Rows in `sys.queries` that stand for many queries | `SUM` is then right, and `COUNT(*)` still wrong. Not built. |
| Mark the answer partial | A mark is a header, and this one would be set on nearly every listing. Not built. |
| Counters in a table of their own, and a refusal where the rings could undercount | Chosen. |

The log keeps, for each tenant, the start of the latest query that it has lost. The scan's own analysis of time filters says whether a query reaches that far back.

Keeping the first shapes of a period would let a flood of one-off statements hide the costly one. So the cheaper half is folded into a row without a shape whenever there are 2,000,
and 100 stay when the period ends. Totals by tenant and table stay exact. Shapes are not labels of metrics, since clients choose them.

A balancer spreads one client over the routers, so the table joins all their counters, and fails if a live one is silent. A router's counts end with its process. The metrics outlast it.

Logging a query took 173, 152 and 166 ns of CPU time before, and 318, 344 and 279 ns with the counters. Four threads that do nothing else count 1.7 million a second under the one lock, against 7.5 million before.

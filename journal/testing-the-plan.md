# Testing the planner from outside

A model that had not written the [planner](operator-plans.md) tested it on real clusters of one machine.

## What held

| Promise | How it was tried | Result |
| --- | --- | --- |
| What 0.5.0 answered is still answered alike | 5,272 generated and 465 written queries were recorded on 0.5.0. The same folder was then opened by the new build, and they were sent with fast paths on and off. Rows, names and types were compared. | Only the differences below |
| Answers agree with DuckDB | About 4,600 generated queries, half of them chains of small outer joins with terms on their keys. Two thirds ran as a tenant, against tables filtered beforehand. | No difference |
| The same for large tables | 325 joins over tables of 1.5 and 1.1 million rows. Another 91 that got 413 were sent to 0.5.0. | No difference. 0.5.0 answered one of the 91, which had met a memory limit beside other queries and passed alone. |
| Jobs give the same rows | 133 exports against the router's answer, and 57 writes against DuckDB | No difference |
| One commit for all tables | 6,155 joins, lookups and unions through two routers, during 165 replaces and a killed store. Each answer was checked against its commit header. | All right |
| A tenant's errors show no other rows | 24 expressions that can fail on others' rows, in 18 places of a query, on two tables | The same as on a table without those rows |
| Guards and marks see every table | 28 writes that read a table past its retention, and 10 queries that read a lagging table | All refused or marked, where they should be |
| `sys.query_costs` is right | Known numbers of queries through two routers, some failing and some of a tenant | The counts were exact. |

Not tried: live rows from a real broker, JDBC, a cluster of mixed releases, and a killed worker.

## What did not

**N2300, fixed.** Once `sys.queries` had forgotten queries, it still answered `DISTINCT`, a grouping without aggregates, and any bound on `started` from which no time range follows, such as
`TIMESTAMPDIFF(MINUTE, started, CURRENT_TIMESTAMP) < 5`. The check took an unknown range for no bound. It now asks whether any stage's filter depends on the column.
The price is that such a filter is refused even if it reaches back only a second. A plain `started >= ...` beside it makes it pass.

**N2301, fixed.** The check for dates without quotes looked at constants, so it missed a number that has become a column of a joined union or an outer join. A limit or a union in an `IN` or scalar subquery hid one too, which [is fixed](bugs/N2120-null-trims-and-dates-in-choices.md). It also missed epoch seconds that a subquery or an aggregate computes.
`HiddenSlips` now follows both sides of each comparison back through the operators, and replaces the two special cases for subqueries. A first try ran on the finished plan, and missed what the rules had moved beside its constant, where a slip looks like a cast that was meant.
Release 0.5.0 missed these too, except for the outer join: it ran a side of one row first, and made constants of it.
For the same reason, a quoted date from `LEFT JOIN (SELECT '2026-10-25' d) ON TRUE` beside a time now gets 400.

**N2302, fixed.** A branch of a union whose join key is a constant without a match was still computed, and got 413 if it was a large join. Release 0.5.0 answered.
We guessed that `Joins` applied a lookup too late. In fact no term said that a row needs a match: it was only repeated zero times. That term is now there, and a join under a false constant is not run.

`ROUND(x, d)` now keeps the type and scale of `x` if `d` is read from a table, as the manual says of digits that are no constant. Release 0.5.0 took it for a constant.

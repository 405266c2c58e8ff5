# SQL is planned into operators, and lowered as it runs

## Problem

The binder [ran a query's parts as it met them](compound-queries.md), so no plan existed. That showed in four ways.

- A join read its smaller side before `WHERE` was bound. One hour of two tables of over a million rows each got 413, with 100 rows in each. With 500,000 rows in the smaller table, all were read, with every column.
- A worker learned a statement's shape by binding it against a fake runner, and bound a window's statement again for each share of its rows.
- A job's tables were found by spying on the binder's look-ups of schemas.
- Decimals and dates were calls of functions that do not exist, which each rewrite had to know by name.

## Options

| Option | Verdict |
| --- | --- |
| Calcite's validator, relational algebra and rules | Tried in a probe, and not taken. See below. |
| A tree of operators that each run by themselves | Not built. All the engine's speed belongs to one stage over one table, and a join must end up inside that stage. |
| Our own operators, with a few rules, which an executor lowers to stages | Chosen. |

The old entry rejected a cached tree because the best plan depends on rows. Both are true: filters and columns are settled once for a shape, and only the join's strategy waits for the smaller side.
The executor works from the root down, so each operator knows the stage that reads it. The old code went up from the tables, which is why it could not know `WHERE`.

### Calcite's planner

The probe used Calcite 1.42's `Planner` with every library of operators, then five rules for filters and joins, then its field trimmer.

| | Calcite | Ours |
| --- | --- | --- |
| A new dashboard query, with parsing | 1,550 µs | 105 to 137 µs |
| A new join of two tables | 1,710 µs | 270 to 330 µs |
| Of the 563 distinct expressions in `DruidAgreementTest` | 335 are accepted | They are the dialect |

Calcite's times are the best of eight rounds, in one run, and its first plan took 1.5 s. Plans are cached, so time alone would not have decided. These did:

- It moved `a.n / a.k > 1` below the join. We promise no error from a row that a join excludes, so each rule would need a guard.
- It typed `7 / 2.0` as `DECIMAL(17, 6)` and the `AVG` of `BIGINT`s as a `BIGINT`, and bound `s = 17` by casting the column. Each can be overridden, but then our binder is written again inside its validator.
- By reasoning: it folds literals, and the [plan cache](plan-cache.md) must know of each value that shaped a plan.

Calcite goes on parsing.

### Types

A separate tree of typed expressions would have meant rewriting every binder. `Typed` is one node that holds a `SqlType`, and the engine refuses to compile it. Its place in the tree is that of the old calls, so the binders changed by a name.

A subquery's value is unknown while binding, but `n > (SELECT AVG(x) ...)` must still reach stores as a plain comparison, and a write must still refuse an unlikely time. So such a comparison stays pending, and is bound once the value is known.
What is lost is a zone, a pattern or an origin that a subquery reads from a table. That worked only because the first binding saw a null, which means the default.

## Joins with repeated keys

`LayeredJoin` took one scan for each row of a key, up to 48. `RepeatingJoin` takes one, with the calls that stores have for `UNNEST` and lookups, so stores of 0.5.0 run it. It allows 1,000 rows a key, and any number of matches.

Its first form tested all of a left join's candidates in each row's last copy. Kernels pass over a whole batch even for masked rows, so that was quadratic: 22 to 29 s for the last query below, against 3.8 to 4.6 s (2b411f26). The test now decides the number of copies.

## Measured

Four cores of a 32-core virtual machine, whose load average was 45 to 140. The figures are noisy.

Planning on one thread, best of ten rounds, in seven alternating runs:

| µs | 0.5.0 | Now |
| --- | --- | --- |
| Lexing a query and filling its template | 1.54 to 2.48 | 1.78 to 2.66, and slower in five pairs of seven |
| A new `LIMIT` | 17 to 27 | 21 to 31 |
| The same for a tenant | 17 to 33 | 34 to 35, in three runs. It was 43 to 54 while a rule fused the tenant's filter in. |
| A new shape | 91 to 134 | 105 to 137 |
| A new join. 0.5.0 bound it again for each query. | 213 to 478 | 269 to 331 |

One client over HTTP, with one store of 0.5.0 and each release's router in turn, three times. The table has 1.4 million rows with skewed keys. Each query has new literals, and each figure is the median of the later half of a run.
In an earlier pass with the same literals, the two routers' answers were equal.

| ms | 0.5.0 | Now |
| --- | --- | --- |
| One advertiser's sum | 3.2, 2.5, 2.4 | 2.5, 2.4, 2.5 |
| The same with its name | 8.5, 6.2, 6.0 | 5.8, 5.9, 5.8 |
| An advertiser chosen by name | 5.0, 4.2, 4.0 | 3.5, 3.8, 4.8 |
| The top five names | 29, 16, 14 | 15, 15, 18 |
| A running sum | 2.8, 2.7, 2.5 | 2.0, 2.1, 2.3 |
| 1,200 rows joined with 200 of a table of 500,000 | 458, 473, 417 | 5.5, 5.8, 6.3 |
| Each row joined with 20, one query | 867, 574, 425 | 2,480, 1,711, 2,820 |
| The same as a left join with a condition | 2,354, 2,168, 2,158 | 7,942, 6,448, 9,652 |

**The last two got slower.** The store's CPU time was 1.4 to 2.7 s against 1.9 to 2.9 s, and 3.7 to 4.6 s against 7.0 to 9.3 s. The rest is that the one scan used one core, where 20 scans used all four.
A table of many segments should spread that scan too, but this was not measured. The left join pays for three lookups a candidate, where a layer took one.

## Checked

`RandomJoinsTest` gave DuckDB's answers for 6,000 further seeds, each with and without a limit that forces joins into their scans, and for 1,500 after the change to left joins. An independent generator of queries and writes
then ran on a cluster: 7,154 queries and 135 jobs agreed with DuckDB, none differed, and 56 queries were set aside as too large.

## What we got wrong

- We expected less code. `query/sql` grew from 11,700 lines to about 13,000, of which the rules are about 600.
- A subquery was at first one term of an expression. Then `y + y` over 35 nested subqueries stands for 2³⁵ nodes, which hashing would walk. It now counts with all its terms. This was found by reading.

## Left

- A small side's computed columns, such as `LOWER(name)`, are now computed after the lookup, for each row or group.
- The guess at the smaller side ignores filters. If that side is too large the other is tried, which costs the first read.
- Unused aggregates of a subquery are still computed, and an `OR` across both sides of a join narrows neither.
- A router judges retention only for plans that are one chain. The rows of one part can narrow another's scan, so the worker checks each scan as it starts.

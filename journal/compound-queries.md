# A query's parts run while it is being bound

## Problem

Dashboards need names and currencies joined, totals, and rankings. The engine runs one stage over one table, and all its speed
(pruning, projections, layouts, cached partial results) belongs to that shape. A plain query's cost on the router must not rise.

## Options

| Option | Verdict |
| --- | --- |
| A tree of operators, planned once and cached | The best plan depends on data: whether the small side's keys are unique, how many there are, which ids have a given name. Not built. |
| The binder runs each part as it meets it, on a virtual thread and one pinned snapshot | Chosen. A subquery's rows are then constants, and what is left is an ordinary scan. Such a query is bound again each time. |
| Read a lookup at any commit, and try again if its table changed before the main scan | Never ends for a table that a stream feeds. Not built. |

Binding with no runner gives every part no rows. That checks a job's statement, gives JDBC its columns, and tells the plan cache that a
shape is compound. A plain query never leaves the path that it had.

Unions, grouping sets and the router's joins share one piece, `PartialAggregates`, which splits a grouped stage into finer groups on the stores and a merge on the router.

## Where to look up

Both ways were built, and both stay, since neither covers every query.

1. **On the stores** (089ea75). The small side travels as a constant, and a join is a function call. It serves any aggregate and any job.
2. **On the router, after grouping by the key** (9c83a37), where the key is clustered or projected and the aggregates allow it. A filter on
   the key also cuts the table down before it is sent.

Then a filter on a name was evaluated on the table's own rows, and a function was called once for each run of equal keys (eec7416).

Method: 8 reserved cores of a busy 32-core virtual machine, two stores, one client over HTTP. The large table has 20 million compacted rows in four
hours, with 50,000 skewed advertisers, and is joined to their 50,000 names. The small one has 20,000 rows and 50 names. Each query starts at a new
millisecond of the first minute, so stores' cached results serve most of a repeat. "First" is the run before any is cached, and includes compiling. The
other figure is the median of the later half of 3.5 s of repeats. One pass for each commit, and the last after one hour had been rewritten. The
answers were not checked here: the same forms are compared with DuckDB in `DashboardSqlTest`.

| Large table, ms: first / median | Stores only | With the router | With filters and runs |
| --- | --- | --- | --- |
| One advertiser, no join | 35 / 1.2 | 18 / 0.7 | 15 / 1.0 |
| One advertiser, with its name | 23 / 11.7 | 13 / 2.2 | 17 / 1.7 |
| One advertiser, chosen by name | 88 / 21.0 | 25 / 17.1 | 21 / 2.9 |
| Top 20 by id, no join | | 158 / 14.0 | 139 / 12.7 |
| Top 20 by name | 605 / 160 | 399 / 54 | 463 / 59 |
| `SUM(micros * rate)` by region | 1,543 / 38 | 78 / 49 | 70 / 42 |
| `SUM(ROUND(price * rate, 2))` by region, which needs raw rows | 1,997 / 29 | 1,940 / 24 | 700 / 19 |
| A join that doubles each row | 74 / 26 | 60 / 28 | 75 / 33 |
| `NOT IN` 100,000 unclustered ids | 883 / 19 | 1,780 / 16 | 1,849 / 18 |

| At 9c83a37, ms | Small: median | Large: first / median |
| --- | --- | --- |
| Any of the joins above | 1.4 to 8.5 | |
| `UNION ALL`, grouped | 4.1 | 73 / 2.4 |
| `ROLLUP` of two keys | 1.6 | 57 / 2.9 |
| A running sum of one advertiser's minutes | 2.0 | 7 / 1.7 |
| A rank and a moving average of 4% of the raw rows | 3.3 | 442 / 292 |
| `EARLIEST` and `LATEST` | 1.4 | 410 / 8.6 |
| `STDDEV` | 0.8 | 111 / 9.1 |
| `STRING_AGG(DISTINCT ...)` | 2.0 | 390 / 11.8 |

A `REPLACE` of 5 million rows took 12.0 s, and 12.5 s with a join.

`SqlPathTiming` on the release and on 1dfaaf7, at the same time on two of those cores: planning with new literals took 1.7 to 2.5 µs and 1.4 to 2.4, reading the
request 0.53 and 0.57, and the new query id and log 0.11. Writing 60 rows took 5.3 and 6.5 µs in two zones, and then 8.8 and 7.0. A new `LIMIT` took 41
and 53, and a new shape 163 and 302. That is one noisy pass (the release's own earlier figures for those two were 7 and 85), so binding may have become slower, and was not profiled.

## What failed

- fastutil's "stable" indirect radix sort breaks ties by index, not by the order given, for short runs. A window with two sort keys was right on
  12,000 rows and wrong on 45. Each pass now sorts positions.
- Planning every job on a virtual thread took it out of the hands of tests that drive a worker's clock. Only a statement with subqueries leaves the lane.
- A `DELETE`'s lock is taken before its subqueries can run. Terms that hold one must not narrow its interval, as they are null in that first binding.

## Left

- A lookup on an unclustered key costs 45 to 90 ns of elapsed time a row at first. It is a call for each row, and wants a kernel of its own.
- Top 20 by name costs four times top 20 by id, because the router groups 50,000 strings.
- Stores kept a commit's image for 2 s, so a later part was marked partial. Routers now name their pinned commits in each status request. That alone
  would not do, since a store judged an image by when the scan arrived, so a scan also says how long ago its query began. A pin lasts 20 s at most,
  because an old image keeps its fresh rows on the heap.
- Windows, and joins with repeated keys, are bounded by the million rows of a result.

The random queries of [sql-oracle.md](sql-oracle.md) also run with the table disguised as a union, five kinds of join and a window:
1,125 queries in seven disguises each gave DuckDB's answers (`RandomSqlTest -Dsql.shapes=3000`).

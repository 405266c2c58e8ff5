# Random SQL is compared with DuckDB

## Problem

Pruning, projections, cached plans and partial results each offer a way to be almost right. Handwritten cases cover
only what their author thought of.

## Choice

One seeded generator writes each query twice, in Druid's dialect and DuckDB's. Every query orders by all its exact
columns, and the doubles in the data are quarters, so there is one right answer and sums don't depend on order. Rows
crowd round the 2026 clock changes of New York and Berlin and round quarter hours. DuckDB converts zones with ICU,
so the two sides share no calendar code. Each shape is run with three sets of literals through one plan cache.

## Results

| run | queries | rows held as | differences |
| --- | --- | --- | --- |
| `RandomSqlTest -Dsql.first=400 -Dsql.shapes=10000` | 30,000 | two kinds of batch, and segments in three layouts | none |
| `RandomSqlOnClusterTest` | 300 | live from Kafka, committed, compacted; three stores | none |

Two earlier long runs stopped on faults of the generator: it wrote `GROUP BY (- (2))`, which is a position, and
gave `POSITION` a compound first argument, which Calcite's grammar refuses.

The generator avoids what the dialects define differently: `CAST` of a double to an integer, `CONCAT` with null,
division, and the order of nulls are spelled out for DuckDB. `DialectTest` covers what is Druid's own, with expected
values written from knowledge of that dialect and not taken from a running Druid. Functions have since been compared with one: see [exact-comparisons.md](exact-comparisons.md).

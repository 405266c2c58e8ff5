# Comparisons between types are exact or refused

## Problem

The release brought both sides of a comparison, or a whole `IN` list, to one type, and took `DOUBLE` when in doubt. Text that was no
number became null. So `user_id NOT IN ('user_id', '17')` was null for every row and a `REPLACE` emptied a day, one `0.5` in a list
rounded every id in it, and a text id compared with a number matched its neighbours. The random tests missed it because their
generator never mixed types.

## Options

| Option | Verdict |
| --- | --- |
| Compare every mixed pair digit by digit, row by row | Exact, but the column is inside a call, so no slot, hour or zone is skipped. Kept as the last resort. |
| Restate the constant in the column's type: `n > 1.5` is `n > 1` | Chosen. Stores see the plain comparison that they always did, so no fast path needed a change. |
| Compare a text column with a number by value | Exact in a sense, but `'017'` and `'17.0'` would be erased with `17`. Refused instead. |
| Let the column win where an alias hides it in `GROUP BY` | Standard, but `TIME_FLOOR(__time, ...) AS __time ... GROUP BY __time` would silently stop rolling up for programs of the release. Refused instead. |

The plan cache made the second option hard: whether a constant fits (`2.0` does, `2.5` and `1e30` do not) decides the plan's shape, and
pinning its value would bind again for every quoted key. A template now records only whether the restated constant is null, and checks
that on each hit. A literal with a point keeps its digits in its slot for the same purpose.

## Decimals

A decimal is a long with a scale that only the binder and the edges (input, results, export) know. A sixth column type would have
touched every switch in storage and the engine, and a stored format. As it is, segments, projections and layouts are unchanged. The price
is 18 digits, and an error where another database would widen to 128 bits. Division gives a `DOUBLE`, as in DuckDB, since any fixed scale
surprises someone. The binder recognises a quotient or a product directly inside `ROUND` or `CAST`, and computes that exactly.

Summing 20 million rows by 50,000 keys took 14.0 ms for longs and 15.1 for decimals (the method is in
[compound-queries.md](compound-queries.md)). Rounding each row first went through `BigDecimal`: 806 ms for the first run of
`SUM(ROUND(price * 1.15, 2))`, and 349 with long arithmetic.

## Druid 33 as the reference

772 expressions were run on 24 rows of edge values in a Druid 33.0.0 cluster, in UTC and New York. Of a first 736, 187 differed
from the release, or were refused by it. Nearly all of the time patterns' faults came from translating Joda's letters to `java.time`, so the
translation was deleted in favour of Joda-Time itself. Druid answered 702, and those are `druid-33.ndjson`. 86 of them still differ in some row, on
purpose: the file names the rows and the reason, and the test fails if any other row differs or one of those stops differing.

Wrong guesses that only the running Druid corrected:

- `LPAD(s, 0)` and `REPEAT(s, 0)` are null, but `LPAD(s, -1)` is the empty string.
- `BTRIM(s, NULL)` is `s`, but `TRIM(BOTH NULL FROM s)` is null.
- `TIME_FORMAT` without a pattern ends in `+00:00` in UTC.
- `TIME_SHIFT` by `P1Y1M` moves by the year and then by the month, which differs from 13 months on February 29.

Joda-Time has its own copy of the zone rules, which [is not used](bugs/K12-two-copies-of-zone-rules.md).

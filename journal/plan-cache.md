# Calcite parses shapes, never values

## Problem

Dashboards send SQL with literal values, and nearly every query is new text: another advertiser, and a window
that ends at this millisecond. Parsing and binding a one-key query takes 85 µs, which at 30,000 queries a second
is 2.6 cores. A fresh plan would also have to be compiled again by every store.

But some literals are not just values. `GROUP BY 1`, `'PT1M'`, a zone and `LIMIT 10` shape the plan, and
`SELECT x + 1 ... GROUP BY x + 1` is valid only while two literals are equal.

## Options

Only the last was built; the others were weighed by reasoning.

| option | drawback |
| --- | --- |
| Cache by the whole text | Almost never hits. |
| Lift literals only in `WHERE` | Misses on `FILTER (WHERE __time >= ...)`, and `WHERE` has periods and zones too. |
| Parse the real text, and match Calcite's literals to the lexer's by position | The plan is wrong if the binder reads a value that the cache doesn't know about. |
| Replace literals with `?` | The grammar has no `TIMESTAMP ?`, and a `?` is not a position. |
| Replace each literal with its slot's number, and parse that | Error positions must be mapped back. |

`k = 42 AND s = 'x'` reaches Calcite as `k = 1000 AND s = '1001'`. The syntax tree then can't hold a value, so the
binder has to ask `Literals` for one, and asking records it as an assumption of the plan. Equal literals outside
`WHERE` share a slot, and that is recorded too. A plan is reused only if its assumptions hold. No list of
"literals that matter" exists to be kept right as functions are added.

Each largest constant expression becomes one parameter, computed on the router. So stores see `__time >= ?` for
every spelling of a bound.

## Measured

`SqlPathTiming`, one thread of a busy 32-core AMD EPYC, best round of each:

| case | µs |
| --- | --- |
| new literals, `MILLIS_TO_TIMESTAMP(n)` | 1.11 |
| new literals, `TIMESTAMP '...'` | 1.39 |
| new literals, `CURRENT_TIMESTAMP - INTERVAL '1' DAY` | 1.67 |
| known shape, new `LIMIT` | 7.34 |
| new shape | 85.43 |

`SqlFuzzTest` ran 60,000 mutated queries through one cache and through fresh planners, with no difference in
columns, rows or error code.

## What went wrong

- A limit on length was not enough. `k+k+...` with 100,000 terms fits in 256 KiB, and took 17 s to refuse, as
  Calcite's time grows about with the square of a run of operators. The lexer now refuses over 20,000 words and
  operators. The whole dialect test went from 21 s to 2 s.
- Calcite parses `ILIKE` as a `LIKE` with a flag, and the binder at first ignored the flag and matched by case.
  Trying other dialects' syntax by hand found it. The fuzzers could not, as they never write `ILIKE`. The dialect
  test now lists such near misses.

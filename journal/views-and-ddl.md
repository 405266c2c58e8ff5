# Views go by ids, and a rename exchanges two names

## Problem

A trial as a new user could hide no column from a tenant, and could not put a rebuilt table in the place of an old one. `CREATE`, `ALTER`, `DROP`, `INSERT`, `SHOW` and `DESCRIBE` all got 400.

## What a view's names mean

Only the last option of each table was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Text that is bound by today's names, as in DuckDB | If two columns exchange names, a tenant is shown the hidden one. A `*` shows each later column. |
| Text that is rewritten at each rename | The catalog has no parser, and a rewrite must know which names are aliases. |
| A stored tree of operators | Every change of the planner would be a change of stored bytes. |
| The text, with the ids that its names meant | Chosen. No rename touches a view. The narrowed plan tells which columns it needs, so `WITH w AS (SELECT * ...)` blocks no drop of the others. |

A view's constants could have been further slots of each query, as a tenant's are. But the lexer cannot know which views a text names. Binding them as literals would change the dialect,
since the binder knows a quoted or a mistyped constant by its slot. So they are bound as slots, and inlined before the rules run. The template then has the same stage as the query written out.

The README had expected a barrier operator. None was needed: no rule moves an expression that can fail to rows which it would not meet, and the view's filter comes first. Reading turned up four other leaks.

- The view's own expressions can fail, and quote a hidden column. A tenant's errors of values now have no text. That at first missed `PARSE_JSON`, whose error has another code.
- A tenant chooses the zone and the clock, and so could move a view's bounds. A view is bound in two zones when it is made, and if the plans differ, tenants must keep to its zone.
  That missed a comparison with a subquery, which is bound only as it runs. A test found it.
- Tokens go by names and views by ids, so renaming a table lifted a tenant's filter on it inside a view. A view now keeps every name that its table has had, and each one's filter applies.
- An old snapshot's own views could show what has been hidden since. The past is read through today's views.

## Renaming tables

| Option | Verdict |
| --- | --- |
| A map from users' names to lasting inner ones, in routers | No other role would change. But every message, metric and status would have the inner name, which after a swap is the other table's. |
| Refuse while a job runs | Hours are replaced every ten minutes, and an export can take hours. |
| Exchange the two names in all of the catalog | Chosen. A permutation keeps every invariant of what is filed by name. A delta finds the table by its id, and so carries no segment. |

A running attempt is started again, since a worker that had read the job before the swap and its input after it would read the other table. That loses the attempt's work, and is the price.
A seal names its table without an id, which was safe only while a name's next table was always younger. One that was probed before the rename is now refused.

Producers at first were to move with the table. Then each running pusher would get 409 after a swap, and a repeat of a first batch would land in both. They stay with the name.

## Statements

- `CREATE TABLE AS` queues its job in the commit that creates the table. In two steps, a late repeat could have overwritten rows that were appended in between.
- `INSERT` first spelled its rows as NDJSON. That failed on times, whose key and unit are the table's, and would have missed columns with a path. It now sends the binary batch that `load` does.
- Avatica repeats a request whose answer is lost, and has no field for an id. Our driver puts one in a closing comment, or after the parameters. Other drivers' changes are refused.

## A waiting job's `*`

`SELECT DISTINCT *` gave fewer rows if a column was dropped while its job waited. Keeping the column for the job is not possible, since merges erase its values. The request now lists the columns that its plan reads,
unless it only copies rows, and the job fails if one has gone.

## Measured

One router and one store on eight cores of a 32-core virtual machine whose load average was over 100, with 400,000 rows of 2,000 skewed advertisers and an hourly projection. One client asked for an advertiser's hourly sums,
through a view with a filter and with that filter written out, in turn, 700 times each in a round. All answers were equal, and both read only the projection. Figures are p50 / p99 in ms.

| Round | Written out | Through the view |
| --- | --- | --- |
| 1, cold | 5.04 / 27.3 | 5.37 / 32.1 |
| 2 | 2.29 / 12.5 | 2.31 / 13.9 |
| 3 | 1.49 / 9.9 | 1.45 / 8.8 |
| 4 | 1.50 / 14.4 | 1.45 / 11.2 |
| 5 | 1.13 / 7.2 | 1.11 / 8.5 |

Four swaps of that table took 346, 111, 135 and 126 ms.

## Left

- An `INSERT` of a query is one batch, of at most a query's rows. It has no retention guard, as a query and an append have none.
- A table whose `CREATE TABLE AS` fails after its router has gone stays, empty.
- A task's metrics keep the table's old name until the task is replaced.

# The planner types parameters

## The problem

The Postgres layer guessed a parameter's type from the tokens beside it, and only if the client asked for a description. So one statement had two meanings.
node-postgres never asks, and got 818 cents for 821. pgjdbc asks from the fifth run on, and got another day from then on (N4150 to N4153).

## Options

| Option | Verdict |
| --- | --- |
| Run the guesses for every statement | It would make one meaning, but a wrong one for `$1 * price`, a subquery's alias or an `INSERT`. |
| Read the text as whatever its place needs, at each run | A description would then have nothing to go by, and `n / $1` would change its type with its value. |
| A walk over the syntax that binds each parameter's neighbours | It binds them twice, and needs a rule for each form of call. |
| **Bind the statement with an open type for each parameter** | The places that already convert values give it a type. |

Only the last was built. A parameter stands as a null of its type, so nothing is computed from an invented value. The old description was planned with samples such as 1.0, whose scale reached the client.
A constant that shapes the plan, such as a period or a limit, takes an example. Only the name of a table or a snapshot is read from its value, and that result is not cached.

Three details were needed to agree with Postgres.

- **The first use decides,** and Postgres reads `FROM` first and the select list before `WHERE`. The binder's order differs, so each use is noted, and the first is chosen afterwards.
- **Some of Postgres's results are finer than ours:** `SUM` of `bigint`s, their roundings (N4490), `EXTRACT`, a date plus an interval, and `date_trunc` of a date. Beside Varve's own type, a parameter would lose its fraction or its time of day. So those have Postgres's type while parameters are inferred, and the columns are described in a second pass.
- **A use that says little gives way.** `$1 IS NULL OR price = $1` is a decimal.

## What was compared

4,140 generated statements with one untyped parameter ran on Varve and on PostgreSQL, in three zones and across changes of clocks. On Varve each ran with and without a description, and those two never differed.
3,949 gave the same rows, and 156 were refused by both. Varve refused none that Postgres took, and took 3 that it refused. 32 differed:

- A time that occurs twice means its first occurrence here, and its second in Postgres.
- `__time::timestamp` stays an instant here, as in Druid.
- A function cuts microseconds (N4173).
- `SUM(LENGTH(s)) / $1` keeps its fraction. Postgres sums an `integer` as a `bigint`, and Varve has only one whole type.

## Speed

A prepared statement is typed once. One that is parsed anew for each run finds its types in a cache, which holds them for as long as its tables keep their columns.
A statement that reads a named snapshot is not served from that cache, and is bound once more for each parse.

`pgbench -c 8 -R 5000 -T 8` sent a grouped query with three untyped parameters to a cluster of each build at the same time, on 8 cores of a machine whose load was over 100.
The figures are the router's CPU time in microseconds a query, for six runs after a warm-up.

| | 0.6.0 | Now |
| --- | --- | --- |
| `-M prepared` | 65, 63, 71, 63, 62, 63 | 62, 68, 65, 62, 64, 61 |
| `-M extended` | 72, 67, 66, 65, 66, 68 | 69, 81, 64, 66, 66, 65 |

Four earlier runs, in turn and without a fixed rate, told less, since the machine's load doubled meanwhile. They gave 45 to 80 against 54 to 65 for prepared statements, and 50 to 68 against 53 to 78 for the others.

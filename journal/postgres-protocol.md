# The Postgres protocol

## The problem

psql could not connect, pandas got times as text and decimals as floats, and `read_sql_table` failed inside pydruid. Most tools have a Postgres driver and no Druid one.
The protocol itself is small. The hard parts were the queries that clients send to the catalog, and transactions.

## Who answers queries on the catalog

PostgreSQL 15 logged what psql 15 and 16, pgjdbc 42.7's `DatabaseMetaData`, SQLAlchemy 1.4 and 2.1, psycopg and asyncpg sent. That gave 103 different queries on the catalog.
Each option got those, with nulls for parameters.

| Option | Test | Passed | What else it would need |
| --- | --- | --- | --- |
| Calcite's parser, which Varve's binder uses | Parses | 29 | Correlated scalar subqueries, set functions, `regclass` and arrays in the binder |
| Calcite's Babel parser | Parses | 90 | The same |
| JSqlParser 5.3 | Parses | 100 | An evaluator for its tree |
| H2 2.3 in its Postgres mode | Runs | 19 | Our relations, and a fence around its functions on files |
| DuckDB 2.0 | Runs | 39 | The same, 80 MB of native code, and memory outside the ledger |
| An interpreter of our own | Runs | 101 at its first try | A missing setting, and routing `pg_get_keywords()` to it. Both are done. |

The two databases had only their own catalogs, so their figures understate what more work could give. JSqlParser was the near miss. It would have saved the parser, which is a fifth of the interpreter,
and a grammar that we cannot mend is what a new client's version would meet first.

The interpreter runs nested loops, tests each condition in the first loop that has its rows, and hashes equalities. The relations' names and columns were read from PostgreSQL 15.
Most are empty, and most of what is hard in clients' queries concerns those, so an unknown function fails only when a row reaches it. A catalog is built for each query from the tables that
the token may read. A table's number is a hash of its name, since its id is a commit and would tell a tenant what others do.

Queries on tables do not go there. They are respelled token by token, and take the path of HTTP from `Statements` on.

## Transactions

psycopg opens a transaction by default, so the rule that a transaction reads one commit meets everybody.

| Design | Outcome |
| --- | --- |
| Postgres's default, in which each statement has its own commit. A higher level is refused once its table changes. | Built first, in f5873545. A plain `BEGIN` did not read one commit, and on a streamed table a higher level would refuse nearly every second query. |
| Stores hold the first query's commit, as they do for a query with several parts. | Chosen. Live rows stay the same too. It lasts 15 of the 20 s that stores keep a pin, and then falls back on the check of the first design. |

The first query must be free to wait for a younger commit, or to move to one. So `HeldCommit` notes each that it tries, and keeps the one that answered.
The cost falls on a notebook that never commits: on a streamed table its figures stand still for 15 s, and then it gets 40001.

Postgres also rolls back a batch, and a message of several statements. So a write waits for the next message, and runs only if that ends the batch. Refusing the second write would have left the first one stored.

## Speed

```sh
bin/varve bench --protocol postgres --events 10000 --queries 3000 --warmup 20 --duration 20 --replace-every 10 \
  --history-hours 48 --history-rows 5000 --writers 2 --partitions 4 --meta 1 --stores 1
```

The runs alternated, on 8 cores of a machine whose load was about 150 as they began. No answer was wrong, and none was refused in the timed part.

| | HTTP | Prepared statements |
| --- | --- | --- |
| p50, ms | 2.97, 4.12, 2.61 | 2.89, 4.53, 3.38 |
| p99, ms | 43, 49, 38 | 41, 88, 79 |
| The router's CPU seconds | 14, 15, 15 | 17, 14, 15 |
| Refused of 60,000 in the warm-up | 9,844, 14,337, 20,983 | 37,569, 40,122, 31,906 |

This does not show that the protocol is as quick as HTTP. The CPU is level, but two of three p99s are worse, and a cold router refuses about two and a half times as many queries.
A guess, not yet profiled: a router's warm-up runs only the code of HTTP, and queries over this protocol are not kept as copies for a router that starts. The timed part may thus have begun before the code was compiled.
The next steps are a run on quiet cores with the usual warm-up, and a rehearsal over this port.

### What a prepared statement costs the router

A profile on four busy cores, at 2,500 queries a second, gave these shares of the router's Java samples. There was no hand-off between threads, and one flush for each query.

| Cost | Share | Change |
| --- | --- | --- |
| Parse, while cold and while the pool grew | 14.5% | Connections share what has been read of a text. |
| Logins, likewise | 11.3% | Settings are derived once, and not once for each that the client gives. |
| Writing rows, when warm | 6.9% | Binary numbers and times are written from their bits. |
| Bind | 4.9% | Text is decoded without a decoder, unless it looks broken. |
| Closing the portal | 3.7% | Small holdings are in no set, so they need no identity hash. |
| Filling the text, lexing it, and looking for DDL | 6.1% | A text with parameters is lexed once. HTTP's and JDBC's parameters gain too. |

The shares bound what each change can gain. None was timed by itself.

## What went wrong

- SQLAlchemy with psycopg 3 sends `LIMIT $1::INTEGER`, which no test with pgjdbc did. Only the real client showed it.
- A cast to a time cuts it to milliseconds, and Python's times have microseconds. So such a parameter becomes a literal, which compares exactly.
- Postgres reads the zone `UTC+3` as three hours west. Java reads it as east.
- With `http.plain`, a proxy ends TLS for HTTP but not for this port. So the port is then off unless it is asked for.

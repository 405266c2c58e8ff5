# Trying the Postgres protocol and the console

An independent tester, which was a model, used both on a cluster with two stores and a Kafka broker.

## Compared with PostgreSQL 15

About 300 expressions and queries ran on the same rows in both systems, in two zones, and in Varve as text and as binary values. Text and binary always agreed.
Many forms were refused with a clear error. These gave another answer without a word:

| Id | What | Fix |
| --- | --- | --- |
| N2920 | `s LIKE 'a\_b'` matched nothing. Postgres escapes with a backslash by default. | The translator adds `ESCAPE`. |
| N2921 | `price * n > $1` described `$1` as a `bigint`, by the last token. asyncpg then cut 0.5 to 0, and `SUM(price) * 100 / $1` with 2.5 gave 5622.5 for 4498. | A parameter is whole only if all of the operand beside it is. |
| N2922 | A `timestamptz` constant, and a `timestamp` parameter, went the wrong way through `AT TIME ZONE`. So did the zone `'+02'`. | Each keeps its kind, and offsets count west. |
| N2923 | `'t'::boolean` and `'Infinity'::float` were null, and so was `substring(s FROM 'pattern')`. A cast to `timestamp` or `date` honoured an offset. | Constants are read as Postgres reads them, and the pattern is refused. |

The other differences are now in the manual's table. A flag for the dialect in the binder was not tried: a view's stored text and a plan's key would both have needed it.

## Transactions

Five sessions, two of them a tenant's, read in transactions of 3 to 20 s beside a stream, a delete and its undo, a new column, a killed store and a final erasure.
Of 644 answers none differed from its transaction's first or counted a row twice. Eight queries got 40001, and 21 answers had the warning for lag.
Swapped names of columns and tables gave the old values. A tenant found nothing of others' in the catalog, `sys.query_costs` or the page of costs. Cancellation, a 5 MB message and 4,000 random messages did no harm.

N2924: after a rename, neither name of the column worked in an open transaction. A query was planned on the latest commit, and then again on the held one. It is now planned only on that.

One transaction got 40001 after 15 s although no event had come. An erasure was unfinished, and the check counts any change of the table, also one that keeps its rows.
Rollups, stale and partial answers were not tried.

## The console

Files with a byte order mark, semicolons, tabs, pandas' index, gzip and markup in names loaded rightly, and so did a topic. Both pages fit 390 pixels.
UTF-16 and a JSON array are refused clearly. Dates such as `1/5/2027` and amounts such as `12,50` stay text.

N2925: columns were suggested from the first 128 KiB. A field that came later was left out without a word, a late `01234` was stored as 1234, and a late fraction left an empty table to drop.
The router now reads the whole file for them, and keeps only a few flags for each field.

## Why prepared statements were slower at first

1. The rehearsal speaks only HTTP. Commit f58f1677 sent three in eight of its queries over this protocol. A cold router still refused three times as many as over HTTP, so it was taken out again.
2. A profile of a cold router had a seventh of its samples in logins, and more in preparing statements again. The benchmark's pool stopped counting a connection once TCP was up, but could use it only after its login.
   So it passed its limit of 512, and opened more every 50 ms while the router was slow. That flood was the driver's own, and HTTP had none. It now counts them.

The command is that of [the first comparison](postgres-protocol.md#speed), on 8 cores of a shared machine. No answer was wrong.

| Code | The machine's load | Protocol | p50 and p99, ms | Refused or failed of 60,000, in the warm-up and timed |
| --- | --- | --- | --- | --- |
| With 1, and a profiler on the router | 30 | Postgres | 1.27, 9.1 | 12,189 and 0 |
| | | HTTP | 1.05, 7.7 | 3,971 and 0 |
| With 1 and 2 | 110 to 135 | Postgres | 10,000, 10,000 | 30,021 of 30,166, and 59,736 |
| | | HTTP | 10,000, 10,000 | 26,728 of 27,033, and 60,113 |
| | | Postgres | 10,000, 10,000 | 53,034 and 31,877 |
| | | HTTP | 437, 10,000 | 53,893 and 21,502 |

Both protocols collapsed in the last four runs, which thus compare nothing. Neither change has been timed by itself, and the protocol is still not shown to be as quick as HTTP. That needs quiet cores.
Beside the collapsed runs, `RehearsalTest` failed once: `Cast.freePair` found no two free ports in 200 tries. Their abandoned connections probably held the ports. That is not fixed.
A router that starts beside busy peers warms up on copies of their queries, and those still come only from HTTP.

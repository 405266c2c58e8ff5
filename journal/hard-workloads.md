# Workloads that the release fails

## The problem

The standard run has thin history, one table, two stores that each hold everything, a steady rate and a local directory for
storage. The release passed it and collapsed on traffic that differed a little. Each such kind of traffic became a variant, under
the old terms: the public API alone, so that the release meets the same generator, and every answer checked.

## A flood of events

The checker rests on every event being a function of its index, and on all of them arriving in the end. Overload breaks the second.

| Option | Outcome |
| --- | --- |
| Raise the rate of the numbered events | Built for `burst`, where nothing may be refused. At ten times capacity it leaves a backlog of nine times the surge, so "normal within 3 s" could never hold. Through Kafka no acknowledgement can slow down at all. |
| Let the producers' acknowledgements pace the events | Not built. That is a closed loop, which offers exactly what the cluster takes. |
| Flood another table | Simple, but fairness between tables would protect the queries that are measured. It is kept as one of the neighbours. |
| Push *filler* into the same table, open loop, and drop what is refused | Chosen. |

Filler has keys that no dashboard asks for and no spend, so it changes no answer, and one marker row in each batch. A count of
markers is held between the batches acknowledged 5 s before and those not refused, and the final totals to 5,000 rows for each marker.
Its 64 batches are made once, so ten times capacity costs the generator only the copy into the socket. The price: rows repeat, and
their ids and spend are 0, so filler compresses and rolls up better than real events.

A first version made the batches after the surge's clock had started, and showed send lags of up to 440 ms that were its own.

## Checking 1.4 billion rows

The checker kept about 60 bytes for each row and query shape of a shard, and the busiest advertiser alone has 130 million rows in `full`.

Aggregates made while generating were considered and not built: a third of windows start at an arbitrary millisecond, which is not
known until the run is over. After the run it is known. Every answer holds all of history, so rows of one series between two
neighbouring cuts (any window's end, bucket's edge or backfill's edge, among the queries with that filter) are one *fold*. Live
rows stay single. No bound got looser.

Measured on the layout of `full` with 200 s of events and 600,000 answers, in a heap of 12 GiB, on shared and overloaded cores of a
32-core virtual machine. The answers were empty, so this is the cost of the rows, without that of comparing cells.

| Version | CPU seconds | Where |
| --- | --- | --- |
| Each shape makes the fields that it needs again | 1,184 | Over half in drawing values, with a branch that cannot be predicted |
| Each block of 131,072 rows is made once for all shapes; drawing has no branch | 760 | A third in looking up each row's filter |

That look-up's table was then made sparse. On 32 idle cores the whole check of `full`, with 750,000 real answers, takes 62 s.

Keeping a loaded history for later runs was not built. It would pin about 25 GB for each version, beside a run whose objects and
store cache each reach twice that during a rewrite, on a machine with 75 GB free.

## The generator's own limit

Against a stub that answers with 3.5 KB at once, a query costs the generator 30 µs of CPU at 90,000 a second and 50 µs at 45,000,
where fewer share a wake-up. About four fifths of that is in the kernel, so a hand-written HTTP codec would gain little. Four threads
would be two thirds busy, so there are now up to six. On 8 reserved cores, shared with the stub, two steps of 3 s each sent 90,000 a
second, with a p99 send lag of 0.4 ms in one and 21 ms in the other. On 32 cores beside a cluster the lag was 2 ms at 45,000.

A thread that had fallen behind used to send everything that was due before it read any answer. Without a limit on connections that
would open one for each query, so it now reads after every 32.

## How the release fails

Single runs of ce3d4bf, scaled down: 4 writers and 20,000 rows in each hour of history, on 8 reserved cores of a 32-core virtual machine.

| Variant | What happened |
| --- | --- |
| `spread`, at its full 200 pushes a second | In the first 15 s, 3,506 of 7,529 queries failed and 577 were refused. After a minute the table had 605,623 segments, and the run ended because one listing cannot hold so many. The bench now lists a day at a time. |

On shared cores, where times mean little, `s3` ran at 8,000 events and 100 queries a second with 20 s of each trouble. No query failed.
With storage down, rows that Kafka had acknowledged were missing from answers for up to 8.2 s.

The release was not run with `full`, `deep`, `bare`, `burst`, `overload`, `neighbours` or `sharded` on cores of its own in this work.

## Real density, before and after layouts

`full` at 100,000 events a second, 408 million rows, on a 32-core virtual machine, alternately. No answer was wrong.

| Figure, for each run | `535283e`, before | `3365054`, with layouts |
| --- | --- | --- |
| p99 ms at 1,500 queries a second | 8.2, 8.0, 7.2 | 6.3, 6.7, 6.7 |
| `publishers`, p99 ms | 24, 19 | 8.9, 10.0, 13.0 |
| At 20,000 | 6 to 7% refused | p99 of 7.0 and 7.1 ms; 9% refused in a run with a backfill of 16 s |
| The store's CPU seconds in 30 s at 1,500 | 62, 46 | 74, 91, 101 |

Layouts raised capacity and cost the store about two thirds more CPU at low load. The cause of that was not profiled. One run before
layouts was cut off before its summary.

## The disk

Right after that load, object storage held 62 bytes a row and the store 26, against 19.4 settled, since the inputs of merges stay for
a grace. I scaled that to 115 GB for a real hour, added `--store-dir`, and made the load wait for room. The guess was too high:
a longer load outlasts the grace, so objects peaked at 40 to 45 bytes a row, and the load never waited. With the store's 26 to 28 it
would still not fit in 80 GB. A whole run takes 8.5 to 9.6 minutes, half of it the load, against an aim of 7.

## A lost figure

ClickHouse ran once between the runs of `full`. The filter on its output kept the last lines, and so lost those for 1,500 queries a second.
What is left: offered 6,000 it served 5,123, at 4.9 ms of CPU each, and its 96 sampled answers were right.

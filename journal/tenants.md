# Tenants

Every read token saw every advertiser, so no dashboard could be given to a customer. A token had to be limited to
tables and rows on every path, without making the one-key dashboard slower.

## Where the filter goes

Only the last of these was built. The others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| Rewrite the SQL text, with a subquery for each table | It must find every name that the binder finds, including `LOOKUP`'s string and `WITH` names that shadow tables. |
| Add the filter to each scan, after planning | One place, but the lookup cache and `EXPLAIN` are above it, and each would need to know of tenants. |
| Bind it as literals, with the tenant in the plan cache's key | Each tenant has its own plan on routers and stores. The router's cache holds about 3,000 plans of a dashboard's size, and the router tells one key's queries from another's only by parameters. |
| Bind it where a table is named, with its values as slots of the query | Chosen. |

`Lexed` lexes the tenant's filters after the statement. Their values become further slots, and their text without values
becomes part of the shape. So no cache knows of tenants: plans are keyed by shape, and lookups and results by plan and
parameters. Tenants whose filters differ only in values share one plan. The price is lexing all of a tenant's filters
for each query, which would show for lists of thousands of ids; that was not timed.

## Deny by default

`Access.TENANT` lies below `READ`, so every route that exists or is added refuses a tenant until someone lowers its level.
A system table is likewise hidden until it says which rows a tenant sees. Listings of tables, jobs, streams and history
were left refused rather than filtered: their counts, sums, statements and raw records are about whole tables, and a row
filter has no meaning for them.

## What reading the code turned up

- The plan was to put the filter first in the `AND`. That is not enough: in three-valued logic a null decides nothing, so
  later terms still ran on rows whose `advertiser_id` is null. `FilterKernel` drops a row at the first term that is not true.
- `LOOKUP` built its stage without its relation's filter, as no table had ever had one.
- A caller sets `sqlTimeZone` and `sqlCurrentTimestamp`, and so could have moved a filter on time. Filters are bound in UTC,
  and may not use the current time.
- The filter itself runs on everyone's rows, so it may hold nothing that can fail on a value.
- The rows that stores read, in `EXPLAIN` and `sys.queries`, count other tenants' rows when a filter cannot be pushed down.
- JDBC connection ids and query ids are chosen by clients, so both are kept by tenant.
- One tenant could have taken all of a router's JDBC connections, or all its places for queries with joins. It gets an eighth.
- Tokens were compared one by one, which does not suit thousands. They are now found by their SHA-256.

## How it is checked

`TenantsTest` runs 16 kinds of query as 5 tenants on a cluster, during appends and a `REPLACE`, and then on a named snapshot,
on a replace's input and without fast paths. Each answer must equal an administrator's with the filter written out, after
the unfiltered query has filled the caches.

## What a tenant is shown

A tenant later got its tables' names and definitions, the console's SQL page, and exports of named snapshots. It can start no job, so it has none to list.
Timelines, history and rejected records stay refused, for the reason above.

## One tenant floods

One router and one store shared 8 reserved cores of a 32-core virtual machine with both clients, over 6 million rows, during appends. One tenant asked 200 light queries a
second, a fifth of them joins, from 8 clients that each waited for its answer. Another flooded for 12 s. Single runs, with 2 GiB heaps. None of the first tenant's queries
failed or was refused. Its p50 / p99 in ms:

| The flood | Router's threads shared | A quarter of the cores for each tenant |
| --- | --- | --- |
| None | 2.2 / 7.4 | 3.2 / 8.9 |
| 64 clients scan everything | 7.5 / 29.5 | 6.1 / 25.7 |
| 256 count distinct values of many keys | 6.9 / 31.1 | 6.5 / 32.9 |
| 64 send new shapes with thousands of ids | 8.0 / 52.4 | 5.1 / 26.4 |
| 32 fetch large results | 3.1 / 10.0 | 2.6 / 9.9 |
| 64 rank 600,000 rows each | 75 / 455 | 67 / 471 |
| The same, with default heaps of 4 and 8 GiB | 28.6 / 1,412 | 4.3 / 138 |

The stores' queue held. A router's did not: windows run on virtual threads, which are never preempted, so one tenant's took every carrier. Planning had one queue for all.

The limit at first seemed to gain nothing on windows. A recording showed why: with 2 GiB, the store's collector stalled allocation 517 times in 10 s, for 177 ms at the median,
which hid the router. Memory is still shared by size of query and not by tenant, so that flood is the one that is still felt, at 12 times the usual p99.

## Speed

One router and two stores on 8 reserved cores of a busy 32-core virtual machine, with 2.4 million rows over 24 hours and
2,000 skewed advertisers, each a tenant. One client on one connection asked for hourly sums, from a random minute, for a
random advertiser. The three ways took turns, 3,000 queries each in a round. Figures are p50 / p99 in ms.

| Round | No tenant, key in `WHERE` | Key only in the tenant's filter | Key in both |
| --- | --- | --- | --- |
| 1, cold | 2.43 / 8.63 | 2.52 / 9.18 | 2.49 / 8.52 |
| 2 | 0.733 / 2.79 | 0.745 / 2.92 | 0.735 / 2.72 |
| 3 | 0.558 / 1.98 | 0.566 / 2.04 | 0.570 / 2.06 |
| 4 | 0.500 / 1.93 | 0.501 / 1.96 | 0.515 / 1.94 |
| 5 | 0.541 / 1.70 | 0.547 / 1.76 | 0.557 / 1.76 |

Once warm, a tenant adds at most 16 µs at the median. The 45,000 queries missed the plan cache 3 times, once for each way.
For all 2,000 advertisers the three ways gave the same answer.

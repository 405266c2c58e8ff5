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

# Dimension tables, and edits with a source

**Problem.** Every table needed a time. In a trial as a new user, appending a campaign's new fee doubled its joined spend, from 4,140,052,276 to 8,280,104,552.
That was correct SQL, and the easiest way to misbill. A unique table did not help, since its identity includes the time and its first row wins.

## Where the last row wins

We compared these on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| Stamp rows with the writer's clock, and let readers take the latest | Two writers' clocks differ, so a row sent after another's acknowledgement could lose to it. |
| Stamp them with the commit that the writer last saw | The order is right, but every reader must choose among versions before anything else: tenants' filters, joins, exports and snapshots. A `DELETE ... WHERE fee = 5` would bring back an older version of the key. Something must also remove old versions. |
| Run each append as an external replace that keeps unmatched rows | It exists, but costs a job and a revision for each append, and streams cannot use it. |
| **Let a unique table's seal write the bucket anew** | |

The inbox already orders appends by commit, keeps them from readers, and takes them back if their file is lost. So readers needed no change, and the catalog one rule.
Within a batch the order is that of the lines, because segments are sorted stably.

**What it costs.**

- A seal reads and writes the whole table, however few rows changed. On a machine at a load of 120, one row was acknowledged after 0.17 to 0.22 s in a table of one row, and after 0.42 to 0.88 s in a table of a million. A `MERGE` of a million rows took 5 s there.
- A seal changes the input of any job, so seals wait for locks. A carry would have let the job's row win over a later append, which is right for events and wrong here.
- An undo keeps "the entries after the cut", and after a seal that is the whole table. With a unique table's carry it would have kept new keys and silently lost new values. So it is refused.

The first run on a cluster found that no CSV could be read, since its header was found by the time field.

**A deadlock that we found by reading.** A seal that is refused reserves its bucket, so that jobs cannot starve it. A job whose worker died keeps an idle lock, and would have waited for that reservation, which waited for the lock. A job that has a lock now goes on.

## UPDATE FROM and MERGE

An edit must stay one stage over its table, so that it can rewrite each segment by itself. A join would make it a `REPLACE`, and would repeat a row that has two matches where it should fail.
So the source is computed once and numbered. A row's match is a lookup of that number, and each of the source's columns is a lookup by it.

A match that is more than equalities, such as a rate for a period, takes one lookup for each row that shares a key. That is why those are bounded.
The rows to insert are those whose number no row of the table has found, which one grouped scan tells. They follow the table's own rows in a `UNION ALL`, whose first branch now streams in any `REPLACE`.

## Forms from other dialects

Calcite's grammar lacks `::`, `AT TIME ZONE`, `GROUP BY ALL` and `INTERVAL '7 days'`. Its Babel parser has some, but reserves other words, and we did not try it.
They are respelled in the shape, only when that is first parsed. A postfix form becomes a subscript, so the parser finds its operand, which we could not do reliably by scanning backwards.

`AT TIME ZONE` goes one way for an instant and the other way for a clock's time, and Varve had only instants. Deciding by the operand's spelling would have gone the wrong way, silently, for a column of a subquery.
So a clock's time is now a type, which is held as an instant and changes nothing else. 1,500 generated queries with these forms agreed with DuckDB.

# JSON, arrays and derived columns

## The problem

An event with an array or an object in a column's place was rejected whole, spend included. Nothing could be dropped or computed at ingestion, so a user needed a stream processor and a second topic.

## Storing a value as its one spelling

| Option | For | Against |
| --- | --- | --- |
| A new column format: offsets, and a dictionary of elements | Filters on codes, and about a tenth of the bytes | Every block, merge, message and kernel holds one long for a row, and would change. Not built. |
| A string of canonical JSON, with a type that only the binder and the readers know | Live rows, merges, corrections, undo, erasure and memory budgets work unchanged. Decimals are done the same way. | Values that seldom repeat cost as much as any distinct strings. |

The second was taken. One writer spells the values of all five formats and of SQL, so readers can compare names in place and never parse.

These are one thread's CPU nanoseconds for an event, the best of six rounds on a busy machine. The events are the standard click, with a small object and ten of 1,000 skewed segments.

| The table reads | Parse | Encode | Bytes stored |
| --- | --- | --- | --- |
| The plain event | 467 | 181 | 22 |
| The same columns of the larger event | 794 | 193 | 22 |
| Also the JSON | 844 | 214 | 26 |
| Also the array | 1,376 | 701 | 116 |
| Also two derived columns and a filter | 1,625 | 725 | 119 |

So this part of a writer's work grows 3.6 times, mostly for the array. The goal was at most twice for a whole writer, which also fetches, pushes and commits. That was not measured.

| Query over one segment of 300,000 rows | Nanoseconds a row |
| --- | --- |
| `publisher = ...` | 2.5 |
| `UPPER(publisher) = ...` | 11.8 |
| `JSON_VALUE(props, '$.ab') = ...` | 11.0 |
| `LIKE` on the array's text | 120 |
| `ARRAY_CONTAINS` | 185 |
| `UNNEST`, grouped by element | 1,047, for ten elements |

A path is as quick as a function of a string, as was wanted. **The filter on an element misses its goal of three times a string filter by far: it takes 74 times.** Even `LIKE` takes 48 times, so tuning the search cannot close that. Only the first option can.

## UNNEST

A union of one scan for each position needs no new operator, but reads the table as often as its longest array is long. A new field of the stage would have to pass through two dozen places that rebuild stages.
Instead, a call in the stage's filter makes the batch repeat its rows, and the element is an ordinary function of the array and that call's value. Projections that have the array as a dimension still serve.
The call is made only after joins and unions have rewritten the stage, since they assume one value for a row. Random statements with those on either side agree with DuckDB (`NestedSqlTest`).

## Expressions, a row at a time

The query engine's kernels run on one row as it is completed. Batches would be quicker, but an error must name its line, and a stream must reject just that record. The table above shows 250 ns for three expressions, which did not justify a second path.
Work is bounded by a count and not by time, so that a writer which takes over judges each record as its predecessor did.

## Telling an export from events

An export lacks the unstored columns, so computing again would store nulls, and a filter would drop every row.

- "A given value wins", as with a SQL default, was the first idea. It fails for the commonest use: a derived `country` that cleans the event's own `country`.
- Parquet's writer name alone is lost when DuckDB corrects the file.
- The second design gave every derived value a place of its own in JSON, and marked exports with a column. An independent tester, which was a model, broke it within minutes, before any release.
  A query's result that was uploaded to a replace had no mark, so the filter dropped every row and the hour was emptied (N1000). A CSV header `country` filled the derived column and skipped its cleaning (N1001). A folder named like an unstored column made events of an export (N1002).
- The third design guessed from the names that a row has. An event's own field then overrode an expression (N1009), and a cleaned column was cleaned twice (N1010).
- So only the mark makes a row an export. Names serve only to refuse, in a replace, a row that could be meant either way. `TransformTest` has each case.
- One case cannot be told by names (N1011): a table with just a `where` on stored columns. An unmarked row that a correction had moved outside the filter is dropped when it is uploaded again, as any such event is.
- A second tester mixed exported rows and events in one file. The exported ones were dropped (N1061), and a null mark counted as true (N1063). A stored column could also read a derived value (N1062). Those are fixed.
  Three remain: a text export from before the table's first expression has no mark (N1060), a query's JSON lacks columns' paths (N1064), and a folder's mark comes too late for a CSV header (N1065).
  After three rounds of such finds, the likely cure is that a request says whether its rows are events, and files do not. [That was built later](events-or-stored-rows.md).

The first tester also found that `JSON_VALUE(... RETURNING BIGINT ARRAY)` and arithmetic on arrays gave null (N1004). The first now works, and the second is refused.

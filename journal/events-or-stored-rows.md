# Events, or rows that come back

## The problem

A table's `expr` and `where` must apply to events, and must not apply again to its own rows. Seven files guessed which a row was, row by row and step by step, from a
boolean mark, the name of a Parquet file's writer, a column `__time`, and which fields had values. [Three rounds of testers](json-arrays-and-transforms.md#telling-an-export-from-events)
each found a case, and each fix added one. The fourth found [L29](bugs/L29-export-under-a-partition-folder.md) and [W54](bugs/W54-another-tables-export-skips-where.md).

## The design

`Provenance` decides once for a file or a request, before any row is read.

1. The request says it, with `rows`.
2. Otherwise the export mark does. It now names its table, and only that table takes the rows as stored ones.
3. Otherwise the rows are events.

Stored rows meet no expression and no filter. Everything else that is known about a row can only refuse it, and never changes how it is read:

- A row's mark disagrees with the first row's, or a stored row has a value for an unstored column.
- Another table's row lacks a field that an expression or the filter reads.
- Nothing was said, the row may well come from the table, and reading it as an event would drop or change it. Where both readings give the same row, nobody is asked.

## Options

| Option | Why not |
| --- | --- |
| Demand `rows` for every replace of a table with a transform | It breaks every scheduled backfill, also those whose files have unstored fields and so cannot be the table's. |
| Name the table by its cluster and id | An export could then not be restored to a table that was created again, or to another cluster, without `rows`. It would be filtered again in silence, which is the worse mistake. |
| Refuse 0.4.0's mark `true`, which names no table | Its exports must load, and the manual told users to write that mark. It counts as the user's word. So 0.4.0's export of one table *with a transform* still skips another's, unless `rows` says `events`. |
| Refuse 0.4.0's Parquet wherever it could also be events | This was tried first. Tables then [refused their own exports](bugs/N1362-old-exports-name-no-table.md). |
| Take every other table's export as events | So was this. A twin table [transformed the rows again](bugs/N1363-a-twin-transformed-rows-again.md). |
| Keep files that mix the two kinds | That needs the decision for each row and step, which caused L29, N1061 and N1063. |
| Compute a derived column that stored rows lack | An export from before the column was added would not come back as the table had it. |
| Put the mark's column in every Parquet export | Other programs would see a new column. A plain table's file has it in the footer alone. Text has no footer, so there the column is the price of [N1060](bugs/N1060-export-from-before-the-first-filter.md). |

## What it costs

- CSV and NDJSON exports of plain tables gain a field, and the mark is text.
- `writer.append` and `worker.part` gain a byte in protocol 5. An older node would ignore `rows`, so requests with it get 409 until the upgrade is finalized. The commands read local files themselves, and need no wait.
- A replace of events that the filter drops needs `rows`, if the table has no unstored column by which to know them. A backfill needs it only if its interval has rows that the filter would drop.
- A batch's first row is parsed twice.

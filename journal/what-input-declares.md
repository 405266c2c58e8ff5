# What input says about itself

Four silent misreadings had one cause: the input said what it meant, in a convention of its writer, and Varve took the bare value.

## `\N` in CSV

MySQL, ClickHouse and Hive write null as `\N`. A `long` column refused it, and a `string` column gained a user named `\N`. Unquoted, it is now null in every column.
An option was rejected, since those who need it learn that only from wrong counts. The price is that the text `\N` needs quotes, so exports and query results
now share one function that quotes it. Backslash escapes such as `\t` are still not undone: nothing in a file tells them from a Windows path.

## Kafka Connect's and Debezium's types

Debezium marks a date only by `connect.name`, so 1998-09-04 was read as 10,473 milliseconds. The same names reach Varve in three ways: in an Avro schema, in the `schema` beside
a JSON `payload`, and in the Avro schema that Connect's Parquet files keep in their footer. All three go through `ConnectType`. Connect's Protobuf uses `google.type.Date` and
`TimeOfDay`, which were rejected and are now read.

- **A column of numbers keeps the number.** Avro's own dates are rejected there. But a `long` column and an `expr` were the only way to read Debezium's dates rightly, and such tables must go on working.
- **An unknown name** under `io.debezium.time` is rejected in a `timestamp` column, so that a future unit cannot land in 1970.
- **JSON's schema is parsed once** for records that begin with the same bytes. Only tables that read from under `payload` look for one at all.

## Hive's folders in `load`

`load` named a file by its bytes, so of `country=DE/a.csv` and an equal `country=FR/a.csv` it kept one, with no country. A local backfill read folders' values, but not for files that a shell had
listed. Both commands now find their files through `NamedFiles`, and every file takes its folders' values.

A partition is a part of the names of a load's producers and marks. Treating it as an `--as` label was the first idea, and simpler. But a label overlooks all other loads, so a file that was
loaded and then filed under `dt=.../`, or one that 0.5.0 had loaded there, would have counted twice. Such a file was first refused, and is [now skipped](input-tested.md). Only a load from another partition excuses an equal first row. Its mark leaves out the folders' values: with them, the null partition was refused, since its row looks like any other's.
Plain folders still do not count, since a copy or a rotated log is the same file.

## An id that proto3 did not send

proto3 leaves 0 and the empty text off the wire. A producer that forgot the id thus gave all its events one id, and a unique table dropped those that shared a millisecond and a key.
The manual said so, and offered `required`, which stalls the stream. A default that loses events is no default.

| Rule | Why not, or why |
| --- | --- |
| Reject a record if any field of its identity is unsent | It rejects advertiser 0, the first value of each enum, and line 0 of each order. |
| Stall the stream | One event with id 0 would stop all others. |
| Reject it if a text id is unsent, or if no id was sent at all | Enums, booleans and the clustering key don't count. A derived id is unsent if all its inputs are. |

That rule let one of two numbers be forgotten unnoticed, since it looks just like line 0 of an order. [A later test](input-tested.md) replaced it: every part of an id must be sent, unless the table says otherwise.

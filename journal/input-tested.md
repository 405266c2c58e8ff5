# What a test of the input found

A model that had not written the readers tested them on a real cluster, with the command of 0.5.0 beside the new one.

## What held

- **Parquet.** The files of `apache/parquet-testing` went through lake backfills, and each column was compared with pyarrow's reading. None gave a wrong value.
  Two with empty pages differed, and there DuckDB and the files' notes side with Varve. Two flawed files that pyarrow reads are refused: one understates its chunks' sizes, and one's footer says that it has no rows.
- **`\N`** as text and as null came back from exports in all formats and from query results, through `load`, the lake and appends. So did six spellings with other separators and padding.
- **Debezium's types** in Avro, from Kafka with a stand-in registry, also before 1970 and inside unions and arrays.
- **Folders.** `load` and the lake gave the same rows for eleven odd directories, with escapes, empty values, repeated names and other cases.

## What did not

| Id | What happened | The fix |
| --- | --- | --- |
| N2200 | A daily `load` of a tree stopped at the first file that 0.5.0 had loaded there, so newer files stayed out. That took a column for the folder, or a lost record. | The same bytes go on under their old name, without the folders' values. So they are skipped, with a warning. |
| N2201 | Rows that the table had without their folders' values were loaded again once no mark told of them, as after 7 days. | The search for the first row takes null for a folder's value. |
| N2202 | The command kept each file's first 64 rows until it ended. Thirty files with names of 40 KB exhausted 80 MiB. | It keeps their digests. |
| N2203 | Four files of 1,500 strings of 100 KB exhausted 500 MiB. Each file had 16 requests of up to 8 MiB waiting, although only 16 in all were sent. | All bodies share a sixteenth of the heap. Those files then loaded in 500 MiB. |
| N2204 | A proto3 id of two numbers passed with one unset, and so did `id * 1000 + line` and `COALESCE(token, id)`. | See below. |
| N2205 | The launcher sized a directory as nothing, so it was loaded without the optimizing compiler. | It counts directories. The gain was not measured. |

## An id of several parts

On the wire, line 0 of an order and a forgotten line are the same bytes, so no rule can tell them apart.

| Option | Verdict |
| --- | --- |
| Only the first `unique` column must be sent | A guess. It fails for `(shard, sequence)` one way, and for `(tenant, event)` the other. |
| Reject such a record only when it proves a repeat with other contents | The most exact, but sealing would have to carry each row's doubt and its record. Not built. |
| Remember recent identities in the task | It misses those of another task, or from before a restart. |
| **Every part must be sent, unless an `expr` gives it a constant with `COALESCE`** | Chosen. A rejected record is kept and reported, where a dropped one is gone. |

It needs no new setting, and it gives a real id 0 a remedy that does not involve the producer. On a running table, the change of `expr` and a replay brought both rejected lines in.
A `CASE` was at first trusted if one field that it reads was sent, so it could still pick an unset one. Its conditions are now evaluated again, for those records only that lack one of its fields.

## Left

`load --check` of 3,000 rows that repeat a dictionary's word of 1 MB had not ended after 60 s on a busy machine. Slices count each repeat as text, and each digests its first rows.

N2202 and N2203 have no test in the suite. `LoadMemoryTest` of commit 688d8431 failed before the first fix and passed once after it, but took 70 s on a busy machine.

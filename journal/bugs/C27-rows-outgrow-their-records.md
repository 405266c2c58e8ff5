# C27: records and files within the limits killed every writer or worker

**Found by** independent testers, which were models. One record of 4 MB fed 80 derived columns. Protobuf records of 2 KB spelled 900 KB of absent fields each in a `json` column.
A Parquet file of 13 KB repeated one long text in a struct. Each ran one node after another out of memory.

**Cause.** Every budget followed the bytes that were read. Single values had limits, but rows, chunks and slices had none.

**Fix.** Each level now counts what is made.

| Level | Bound |
| --- | --- |
| A row | 8,388,608 characters, charged before each value is kept. That is twice the longest record. A row past it is bad, and its stream goes on. |
| An expression | Its 32 MiB are checked at each long string. They were checked at every 32nd call of a function, so a row could pass unchecked. |
| A table's expressions together | They keep 4 MiB of earlier rows. One that a row has bloated is compiled anew, which also drops what its functions have cached. |
| A stream's chunk, and a replay's | Decoding gives up at four times the records' size, beyond their cells and 1 MiB, and is tried again with half of them. A replay's step ends at 16 MiB of rows. |
| A Parquet slice | It ends at any row once it has spelled 16 MiB of nested values, and their pages count as held. |
| A worker's batch | A slice is handed over in pieces, which end by their derived text. |

**Options.** Reserving the worst case for each record would make every stream with a `json` column read a few records at a time. Bounding a row by a multiple of its record would reject
sparse Protobuf, which is real. Cutting slices smaller for tables with derived columns would change the batches by which `load` knows a file again.

**Test.** `RowGrowthTest` and `GrowingRecordsTest`.

**Cost.** Halving decodes growing records more than once. A Parquet file with over 16 MiB of nested values in a slice is cut at other rows than 0.4.0 cut it.
A task may pass its share of memory by one row, which the writer's ledger does not count. `load` and `backfill` still hold a slice's derived text whole, in the command's own heap.

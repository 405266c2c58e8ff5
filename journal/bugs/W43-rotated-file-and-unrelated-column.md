# W43: `load` went ahead with rows or columns that it could know were wrong

**Found by** an independent tester, which was a model. The manual admitted all three.

## A file that grew and was renamed

**How it showed.** After log rotation, the rows that had been loaded counted twice, with exit code 0.

**Cause.** A file was known by its path, or by all of its bytes. Both had changed.

**Fix.** After its first batch, a load leaves a producer that is named after the values of the file's first rows: the most of 1, 2, 4 and so on up to 64 that it has. A new file asks for each of
its own such names, and is refused if the table has one. Files of one command are compared with each other too.

**Rejected.** Keeping each file's size and hash in the state folder, and hashing new files up to those sizes. It is exact, but rotation usually compresses too, and the folder may be on another machine.

**Where no mark is left.** Marks last 7 days, and 0.3.0 left none, so such files still counted twice. A file whose first row is unmarked now asks the table for that row, which costs one query of one moment.
Asking for more rows was rejected, since the earlier file may have had only one. The price is a needless refusal where rows are alike by chance, which `--as` lifts. [N505](N505-first-rows-of-a-load.md) has shorter copies.

**Cost.** Up to eight more questions, one commit and one remembered producer for each file.

## A name that stood in for a path

For `id` at `$.adv.id`, a Parquet file whose `adv` was all null filled the column from an unrelated `id`. Names stand in so that flattened files load. A file that has the start of the path was
not flattened, or only partly, so it is refused. A file with no `adv` at all cannot be told from a flattened one.

## A misspelled header

A header with `spent` for `spend` stored nulls. A CSV header or a Parquet file is now refused if it lacks a column and has an unknown name one slip from it. Refusing any missing column beside any unknown name was
rejected: adding a column to a table would stop every producer that sends fields which the table ignores. [N670](N670-misspelled-json-key.md) has JSON.

**Tests.** `RotatedLogsTest.aFileThatGrewAndWasRotated…`, `ParquetTest` and `CsvTest`.

# N960: a backfill took unfinished output for all the rows

- **How it showed:** an append succeeded with too few rows, from a folder that Spark was still writing, from a Parquet file of no bytes, or from a copy of an export that lacked a part.
- **Cause:** `_temporary/` was passed over like `_SUCCESS`, no bytes were read as empty text, and only the presence of a manifest was checked.
- **Fix:** each is refused. The manifest is compared by name and size, both ways, and Parquet's own checksums cover the contents.
- **Not taken:** requiring `_SUCCESS`, which DuckDB and pyarrow never write. Empty text files pass, since Spark writes them for empty partitions.
- **Left:** a writer that leaves no sign of its work in the folder cannot be noticed.
- **Test:** `DataFilesTest`.

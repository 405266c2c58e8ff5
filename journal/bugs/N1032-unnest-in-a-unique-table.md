# N1032: a REPLACE with UNNEST skipped a unique table's check for repeats

- **Found by** reading, before any release. The two features were built at the same time.
- **Cause:** a `REPLACE` of one ungrouped stage over its own table was taken to give at most one row for each.
- **Fix:** a stage that repeats rows has no footprint, so its output is checked like any other.
- **Test:** `FootprintsTest`.

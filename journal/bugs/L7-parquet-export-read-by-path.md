# L7: a Parquet export came back with one column's values in another

**Found by** an independent tester, which was a model. A table had `cost` at `$.billing.cost` and `list_cost` at `$.cost`. After an export and a
backfill, both held the cost.

**Cause.** An export has the table's names, and reading let a path win even where it led to another column's name.

**Fix.** `ParquetColumns` lets no column of a file fill two of the table's. Where one's path is another's name, a file that has both names is
read by name, and one that has both paths by path. One that has both or neither is refused, unless Varve wrote it. A mark in the export alone
would not do, as a corrected copy loses it.

Its test of a source's file also showed [N5](N5-nested-field-shadows-a-parquet-column.md).

**Test.** `ParquetExportTest`.

**Cost.** An ambiguous file is refused.

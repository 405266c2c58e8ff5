# L7: a Parquet export came back with one column's values in another

**Found by** an independent tester, which was a model. A table had `cost` at `$.billing.cost` and `list_cost` at `$.cost`. After an export and a
backfill, both held the cost.

**Cause.** An export has the table's names, and reading let a path win even where it led to another column's name.

**Fix.** `ParquetColumns` lets no column of a file fill two of the table's. Where one's path is another's name, a file that has both names is
read by name, and one that has both paths by path. One that has both or neither is refused, unless Varve wrote it. A mark in the export alone
would not do, as a corrected copy loses it.

**A second bug** showed in the test of a source's file. Hardwood 1.0.1 looks a column up by its bare name even when it is given an index, and
takes the first leaf of that name at any depth. So a top-level `id` was read from `referrer.id` if that came first, in any table, with or without
paths. A name with a dot could not be read at all. `ParquetSlicer.projection` now spells each path so that it is resolved from the root.

**Tests.** `ParquetExportTest`, `ParquetTest.aColumnIsNotTakenForAStructsFieldOfItsName` and `aNameMayHoldADot`.

**Cost.** Where a wanted name holds a dot, all the file's columns are decoded.

# N6: a Parquet column with a dot in its name cannot be read

**Found by** an independent tester, which was a model.

**How it showed.** A table with `geo.country` could not load its own export, which was called damaged.

**Cause and fix.** Those of [N5](N5-nested-field-shadows-a-parquet-column.md): the name was split at its dot.

**Test.** `ParquetTest.aNameMayHoldADot`.

**Cost.** Where a wanted name holds a dot, all the file's columns are decoded.

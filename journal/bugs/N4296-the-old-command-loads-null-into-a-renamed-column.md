# N4296: the command of 0.5.0 loads null into a renamed column

**Open.** Found by an independent tester (a model).

**How it showed.** A column `cost` was renamed to `spend`, and went on reading the field `cost`. The `load` of 0.5.0 warned about the file's names, exited with 0, and stored null in every row.

**Cause.** That command ignores a column's `field`. Its batch names the column `spend`, as today's does, so `ColumnBatch.idsOf` accepts it.

**Test.** `OtherNamesTest.aBatchThatMissedARenamedColumnsFieldIsRefused`.

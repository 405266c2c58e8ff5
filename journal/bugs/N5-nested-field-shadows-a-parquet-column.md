# N5: a Parquet column is filled from a nested field of its name

**Found by** an independent tester, which was a model.

**How it showed.** A file had an unused struct with `ts` and `spend` before its own. `load` exited with 0, and stored the struct's values.

**Cause.** Hardwood 1.0.1 looks a column up by its bare name even when it is given an index, and takes the first leaf of that name at any depth.

**Fix.** `ParquetSlicer.projection` spells each path so that it is resolved from the root.

**Test.** `ParquetTest.aColumnIsNotTakenForAStructsFieldOfItsName`.

**Cost.** None.

# N7: a column with the time field's name is always null

**Found by** an independent tester, which was a model.

**How it showed.** A table had the time field `ts` in microseconds, and a `long` column `ts` to keep them. Pushes got 200, and the column was null.

**Cause.** A field is read into one column, and the time came first. The clash was refused only if some column had a `path`.

**Fix.** The catalog refuses a definition that brings in such a column. Filling both was rejected: an export could not write two values to one field.
A table that already has one can still be put as it is, and the column can be given a `path`.

**Test.** `StrictWritesTest.aColumnThatCouldNeverGetItsFieldIsRefused`.

**Cost.** Such a definition gets 400.

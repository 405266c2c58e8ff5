# N4413: a row that a join excludes fails an edit, or a key

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `spend / clicks` of a row without a match failed an `UPDATE`, a `MERGE`, and a join that had it in an equality. No row was changed.

**Cause.** From the code: `EditSource.numbered` computes the source's columns for all its rows, and `JoinTerms.add` makes a key even of an equality that may fail.

**Still open.** Both would have to defer what may fail, as `JoinSide` does. No fix has been tried.

**Test.** `ExcludedRowsTest`, in two marked methods.

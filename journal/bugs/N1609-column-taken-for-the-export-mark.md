# N1609: a column named `varve_export` was taken for the export mark

**Found by** an independent tester, which was a model. Every append of CSV to such a table got 400.

**Cause.** The mark's cell is found as loosely as any other, without its underscores.

**Fix.** A cell that is a column's exact name is no mark.

**Test.** `ProvenanceTest.aColumnThatIsNamedLikeTheMarkIsNone`.

# N722: `"keep": "unmatched"` doubles a row whose identity holds a zero

**Found by** an independent tester, which was a model.

**How it showed.** Random backfills were compared with a model. Where a `double` in `matchOn` was -0.0 in the table and 0.0 in the file, both rows stayed.
SQL takes the two for equal, and puts them in one group.

**Cause.** Identities were compared by their bits.

**Fix.** Both zeros count as one value. If the key is a `double`, both are looked up.

**Test.** `LakeJobsTest.bothZerosAreOneIdentity`, which was removed with `matchOn`. A [unique table's](../unique-tables.md) identity cannot hold a `double`.

**Cost.** One more comparison for each value. No release had the bug.

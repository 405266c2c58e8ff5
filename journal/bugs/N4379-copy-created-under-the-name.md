# N4379: a copy that is created under its original's name does not know its files

**Found by** an independent tester (a model).

**How it showed.** A table is renamed, and `CREATE TABLE AS` copies it to its former name. The next lake append doubles every file.

**Cause.** Files pass on with a swap or a rename, and this table has the name before it is a copy.

**Fix.** `HeirRules` gives the table its original's fields when the job is queued, and its files and tombstones when it commits. In between, an append of those files fails, and one that is running then starts again.

**Cost.** A schedule that fires during the copy fails once.

**Tests.** `SwapRulesTest.aCopyThatIsCreatedUnderItsOriginalsNameKnowsItsFiles` failed before, and `aFileIsNotAppendedWhileItsRowsAreBeingCopied` has the time in between.

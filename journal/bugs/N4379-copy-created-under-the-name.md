# N4379: a copy that is created under its original's name does not know its files

**Open. Found by** an independent tester (a model).

**How it shows.** A table is renamed, and `CREATE TABLE AS` copies it to its former name. The next lake append doubles every file.

**Cause.** Files pass on with a swap or a rename, and this table has the name before it is a copy.

**What a fix needs.** The job's commit must pass them on, and appends must wait for it.

**Test.** `SwapRulesTest.aCopyThatIsCreatedUnderItsOriginalsNameKnowsItsFiles`, marked as a known bug.

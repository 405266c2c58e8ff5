# N4418: a join with a dimension table got 409 once rows were archived

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** With 20,000 clicks archived and 500 left, their join with 2,000 advertisers was refused.

**Cause.** `TimelineTables.approximateRows` left archives out. The clicks then passed for the smaller side, which is read raw.

**Fix.** It counts the archives' rows, so retention does not change which side is read first.

**Cost.** A join walks its tables' archives, one for each day. A table that really is the smaller side is still read raw, and refused.

**Test.** `ArchivesTest.aTableSeemsNoSmallerToAJoinOnceItsRowsAreArchived`

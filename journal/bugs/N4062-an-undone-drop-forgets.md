# N4062: an undone drop came back without some of its facts

**Found by** an independent tester (a model).

**How it showed.** Four testers' cases lost rejected records, the list of reopenings, the snapshots that an erasure waits for, and the times that had been backfilled. In a fifth, a snapshot without the table kept its archive's files past an erasure.

**Cause.** The undo created a new table, and copied back a list of fields that nobody had kept up.

**Fix.** `TableFacts` has one function for the drop and one for its undo, and a test demands a fate for every fact. Archives come back under new origins, as segments do. See [the fates of a table's facts](../fates-of-a-tables-facts.md).

**Cost.** The files of a dropped table's rejected records stay for its `undoFor`.

**Test.** `TableFatesTest`, and `InboxRulesTest.onlyASnapshotFromBeforeAnUndoneDropKeepsItsArchive`.

# N4445: a dimension table without a stream is no gap

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** `completeThrough` passed without `TABLE/pushed`, which the manual promises for a table that has no stream.

**Cause.** `CompletenessRules.gapsOf` names that gap only for tables with times.

**Still open.** Naming it would refuse snapshots that pass today, until they accept each such table.

**Test.** `CompletenessRulesTest.aDimensionTableWithoutAStreamIsAGapAsAnyOtherIs`

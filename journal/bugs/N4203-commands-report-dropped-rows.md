# N4203: `load` and `backfill` reported rows that tombstones had dropped

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** "Loaded 246 rows", where 123 were stored.

**Cause.** Both added up what they sent.

**Fix.** They use the counts in the server's answers, and name the rows that were dropped as erased.

**Test.** `SilentDropsTest.commandsReportTheRowsThatTombstonesDropped`.

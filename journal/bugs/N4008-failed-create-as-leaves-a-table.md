# N4008: a failed `CREATE TABLE AS` left an empty table

**Found by** an independent tester (a model).

**How it showed.** The job failed after its router had restarted or stopped waiting. A repeat with `IF NOT EXISTS` then got 200. The console also said "Cancelled" of a change that went on.

**Cause.** The router dropped the table.

**Fix.** The catalog drops it in the commit in which the job fails. The console says that a change may still take effect.

**Tests.** `RequestRulesTest.aFailedCreateTableAsLeavesOnlyATableThatIsInUse`.

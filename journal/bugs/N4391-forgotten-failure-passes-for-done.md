# N4391: a failed `CREATE TABLE AS` later passed for done

**Found by** an independent tester (a model).

**How it showed.** `CREATE TABLE b AS SELECT … FROM a; DROP TABLE a` failed at its first statement. After 2,400 other jobs it was run again with its `requestId`, and exited with 0. Neither table was left.

**Cause.** The id's outcome was the commit that queued the job. Only the job's record told of the failure, and the latest 2,048 of those are kept.

**Fix.** The commit in which the job fails makes the id's outcome a refusal that names the job.

**Cost.** That commit looks through the statements' ids. A repeat gets the job's number, and no longer its error. A statement from before the upgrade was finalized is not covered.

**Test.** `RequestRulesTest.aFailedCreateTableAsLeavesOnlyATableThatIsInUse`.

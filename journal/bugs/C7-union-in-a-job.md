# C7: a `REPLACE` with a long `UNION ALL` killed every worker in turn

**Found by** an independent tester, which was a model: 30 branches of 200,000 rows.

**Cause.** Each branch or subquery had the job's whole memory anew, and their rows were all kept until their sum was checked.

**Fix.** A part may take only what the earlier parts have left, strings included. The job then fails as too large.

**Test.** `JobsTest.theBranchesOfAUnionShareAJobsMemory`, and `MemorySweepTest.manyBranches`.

**Cost.** A statement whose parts together pass the job's memory fails, where a roomy heap sometimes let it through.

# W13: after a drop is undone, answers lack live rows with no mark

**Found by** an independent tester, which was a model.

**How it showed.** A query showed 100 live rows. After a drop and its undo, the next showed none, and was not marked partial.

**Cause.** The drop ended the tasks, so the revived stream had no predecessor to inherit from.

**Fix.** A revived stream's tasks always inherit. Answers are marked, and corrections wait, until those have read the rows again.

**Test.** `StreamRulesTest.afterADropIsUndoneTheTasksOweTheRowsThatWereLive`.

**Cost.** That also holds if no row was live, for as long as Kafka is out of reach.

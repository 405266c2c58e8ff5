# N4155: a transaction's answers never aged

**Found by.** An independent tester (a model).

**How it showed.** With `maxAgeMillis` of 0, an answer lacked rows of 10 s before, and its age was 0.

**Cause.** Ages and marks counted from the transaction's first query.

**Fix.** They count from each query. No wait makes a held commit younger, so one that is too old gives 40001.

**Cost.** A long `REPEATABLE READ` transaction on a streamed table gets warnings.

**Test.** `PostgresTest.aHeldCommitGrowsOlderWithEachQuery`

# N4292: a replay overlooks a unique table's backfill from before the upgrade was finalized

**Open.** Found by an independent tester (a model).

**How it showed.** Under the rules of 0.5.0, a unique table's stream rejected 100 events, and `bin/varve backfill` brought them in with a corrected time. After finalizing, a replay without `ignoreReplaces` stored them again, and the spend doubled.

**Cause.** A unique table's external replace commits through a job of kind `COMMIT`. Before version 6, `RejectRules.leavesRefill` notes no refill for that, and nothing makes up for it when version 6 begins.

**Test.** `BeforeFinalizingTest.aUniqueTablesBackfillHoldsBackEarlierRejectedRecords`.

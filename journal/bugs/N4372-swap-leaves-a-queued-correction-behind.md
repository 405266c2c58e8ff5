# N4372: a swap left a queued correction to the original

**Found by** an independent tester (a model).

**How it showed.** `DELETE FROM sales` waited for a worker while a copy was swapped in. The job succeeded, and `sales` still had the row.

**Cause.** A job stays with its table, and the swap looked only for unfinished erasures.

**Fix.** It looks for any unfinished job that changes the original's rows, other than an append.

**Cost.** Such a swap gets 409.

**Test.** `SwapRulesTest.aQueuedCorrectionIsNotLeftToTheOriginal`.

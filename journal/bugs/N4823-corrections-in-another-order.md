# N4823: a swap accepts corrections that the copy had in another order

**Found by** an independent tester (a model), on real processes.

**How it showed.** The original's amounts were doubled and then raised by 5, and the copy's the other way round. The swap passed, and 7 became 12.

**Cause.** `CopyGaps` looks for each correction's twin anywhere among the copy's.

**Still open.** Demanding one order would also refuse two `DELETE`s, which commute, so the catalog must know their kinds. `SwapRulesTest.correctionsInAnotherOrderAreNotTheSame` shows it.

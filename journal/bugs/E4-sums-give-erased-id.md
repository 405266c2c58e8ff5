# E4: an erasure's own sums gave the erased id

- **Found by** an independent tester, which was a model.
- **Showed as** `(before.sums - after.sums) / rows removed`, which was the id.
- **Cause:** jobs kept their sums through an erasure.
- **Fix:** the erasure drops the sums of every job that it redacts, its own and dry runs included. Row counts stay.
- **Tests:** `ErasureRulesTest.noRecordKeepsAStatementAnErrorOrASum`, `ErasureTest`.
- **Cost:** those jobs show `sums: {}`.

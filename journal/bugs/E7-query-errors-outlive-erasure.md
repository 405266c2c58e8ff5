# E7: `sys.queries.error_msg` kept erased values

- **Found by** an independent tester, which was a model.
- **Showed as** a parameter's value, and a row's, in `error_msg` after the erasure.
- **Cause:** errors quote values, and an erasure did not touch the query log.
- **Fix:** each router forgets all queries' texts and error messages when an erasure commits, and again when it ends.
- **Tests:** `ErasureTest`.
- **Cost:** `query` and `error_msg` are null for those queries, whichever table they read.

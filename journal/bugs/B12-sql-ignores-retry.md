# B12: `sql --retry` did not repeat queries

**Found by** an independent tester, which was a model. With the only store down for 10 s, the command failed at once.

**Cause.** Queries, and requests for a lock, were sent outside `Api.patiently`.

**Fix.** Both are repeated. A query is not repeated once it has reached its own `timeout`, or was cancelled. If a lock was taken and its answer
lost, the repeat gets the 409 that says how to end it.

**Test.** `InterferenceTest.aQueryAndALockAreTriedAgain`.

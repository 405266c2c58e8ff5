# E6: a lock on another table held up an erasure

- **Found by** an independent tester, which was a model.
- **Showed as** an erasure that stayed `running` without a reason, while the rows could be read through the lock.
- **Cause:** a lock pins all tables, and held every segment minted before it.
- **Fix:** the erasure's commit takes its table out of every lock from outside. While it runs, a lock holds only the segments that its input
  has. An earlier job's lock is waited for, since the job may be reading the table, and `waitingFor` says so.
- **Tests:** `ErasureRulesTest.aLockOnAnotherTableKeepsItsOwnInputAndNotTheRow`, `ErasureTest`.
- **Cost:** a query through such a lock does not find the erased table.

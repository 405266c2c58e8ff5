# N8: a lock expires while it is in use

**Found by** an independent tester, which was a model.

**How it showed.** A part that took longer than the lease to upload lost its lock. So did a client that only queried the lock's input.

**Cause.** A part renewed the lease at its first byte and its last, and a query was a read that renewed nothing.

**Fix.** While a part is arriving, the lease lasts as much longer as a body may take. It is not held for ever, since a router can fail to withdraw a part.
A query with `replace` renews the lock.

**Tests.** `LateRequestsTest.aLockOutlastsItsLeaseForAsLongAsAPartMayTakeToArrive`, and `ApiTest.aQueryOfALocksInputRenewsIt`.

**Cost.** One log entry for each such query.

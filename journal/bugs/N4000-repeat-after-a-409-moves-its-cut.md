# N4000: a backfill that was repeated after a 409 replaced the rows in between

**Found by** an independent tester (a model).

**How it showed.** A stalled stream or a rival lock gave 409, rows were appended, and the repeat with the same id replaced them. A replace that had committed got one 409 when its steps were repeated, and then a new lock.

**Cause.** After any error but 429, 503 and 504, the router withdrew the arrival, and that also forgot the id.

**Fix.** Under [one rule for every id](../request-ids.md), no command forgets an id. The cut outlives a stalled stream or a rival, and a committed lock says so.

**Cost.** For two minutes after such a 409, a compaction of the interval fails if it has later rows. After a stalled stream's, other jobs of those hours wait for up to 30 s.

**Tests.** `RepeatsTest.aLockKeepsItsCutThroughARivalAndItsCommit`, `RequestRulesTest` and `RepeatedCutsTest`.

# N4011: a first try of which no record is left cannot bound its repeat

**Found by** the developer, a model, while listing the cases of [one rule for every id](../request-ids.md).

**How it shows.** A backfill's first try reaches no router, or one that restarts before it has a quorum, or the cluster goes back to a backup from before it. Rows are appended, and the repeat replaces them.

**Cause.** The cluster has never seen that id, so the repeat is in every byte a new request.

**Fix.** None is possible in the cluster. Only the client knows of that try, and it can say so with `firstTriedAt`. `varve backfill` does.

**Test.** `RequestRulesTest.aFirstTryOfWhichNoRecordIsLeftCounts`, which is expected to fail.

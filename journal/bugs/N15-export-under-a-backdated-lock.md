# N15: an export under a backdated lock names a commit whose rows it lacks

**Found by** an independent tester, which was a model.

**How it showed.** A lock was taken with `exportedAt`, and a query of its input named the lock's own commit. Given as the next lock's `exportedAt`, that hid the
rows between the two commits, and the backfill lost them.

**Cause.** The input has the locked interval at the earlier commit, and all else at the grant. No one commit describes it.

**Fix.** The catalog remembers at least the last 4,096 such locks, and refuses their commits as `exportedAt`. Naming the earlier commit in the answer was
rejected: stores cache by that number, and it would be wrong for every other table.

**Test.** `LateRequestsTest.aBackdatedLocksCommitIsNoPlaceToCutItsTable`.

**Cost.** A plain export that happens to name such a commit gets 409 too.

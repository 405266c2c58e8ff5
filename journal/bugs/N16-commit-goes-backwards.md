# N16: `X-Varve-Commit` goes backwards

**Found by** two independent testers, which were models. The first saw it once, and the second made it repeat.

**How it showed.** Storage went away before the store had loaded a push. `SELECT 1` with that `minCommit` named it, and the next query named the one before.

**Cause.** After 2 s, a query that reads no table answered from the feed's timeline, which the router did not serve yet.

**Fix.** It waits for the served snapshot, as a query of a table does.

**Test.** `CommitOrderTest`.

**Cost.** Such a query can time out.

A later tester showed that it still happens on a router that restarts while storage is away: the guard is skipped until it serves a snapshot. That is open.

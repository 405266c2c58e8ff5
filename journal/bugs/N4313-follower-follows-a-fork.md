# N4313: a follower overwrote the only copy of rolled-back commits

**Found by** an independent tester (a model), on 0.6.0. The follower logged `was rolled back`. A minute later the original's commit numbers had passed the standby's, and it deleted 900 acknowledged rows.

**Cause.** It compared commit numbers, and took the failure for one that may pass.

**Fix.** `Lineage` tells whether one state descends from another, and a follower exits at a fork. See [the design](../failing-safe.md).

**Cost.** Up to 1,024 pairs of numbers in the catalog, under rules 7. Until an upgrade is finalized, only the numbers are compared.

**Tests.** In `StandbyTest`, `itStaysAtAForkAfterTheOriginalsNumbersHavePassedItsOwn`, `itDoesNotFollowARestoreOfAnOldCopy` and `itFollowsGoingBackPastCommitsThatCameDuringTheRestore`.

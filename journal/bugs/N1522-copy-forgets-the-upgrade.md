# N1522: a copy did not say that its upgrade had been finalized

**Found by** an independent tester, which was a model.

**How it showed.** Nodes of 0.4.0 that were started on the result of `restore --to` hung. On the original they exit and say why.

**Cause and fix.** The copy left `meta/upgrades/` out, for its first leader to write. It now gets the latest mark.

**Test.** `RecoveryTest.aCopyKeepsOldReleasesAwayAsItsOriginalDoes`.

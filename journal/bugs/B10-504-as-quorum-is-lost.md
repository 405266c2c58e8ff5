# B10: a push gets 504 as quorum is lost

**Found by** an independent tester, which was a model.

**How it showed.** With all replicas paused under load, a few pushes got 504, "Commit 56 did not arrive in time", where the API promises 503.

**Cause.** The leader named its latest commit and went before the feed had brought it. `Metadata.latest` passed on the feed's timeout. Only locks mapped it.

**Fix.** `Metadata.reaching` maps it to `NO_QUORUM` for every caller. A query's own `minCommit` still times out with 504.

**Test.** `LatestTimelineTest`.

**Cost.** None.

# N1743: on a full disk, one node's death ended a whole foreground cluster

**Found by** an independent tester, which was a model.

**Cause.** `up` could not record the restarted node in `cluster.json`, and exited. Its nodes end with it. The fix of [N1634](N1634-full-disk-strands-a-local-cluster.md) had left out this third place that starts nodes.

**Fix.** All three places share one step, which ends a node that cannot be recorded. `up` says why, and tries again.

**Test.** `BinVarveTest.itOutlastsATimeWhenItsFileCannotBeWritten`.

# B8: an old `move-replica` overrides a later `meta`

**Found by** an independent tester, which was a model.

**How it showed.** A cluster grew to three replicas at new addresses. The one that had once been moved was never reached, so one more loss ended the quorum.

**Cause.** After any failed call, a node took the recorded address in place of its file's, for good.

**Fix.** It asks at both, and takes the one where a replica of that name answers.

**Tests.** `LostDiskTest.aMoveDoesNotHideAReplicaAtItsConfiguredAddress`.

**Not taken.** A restore that deletes the moves would cut off nodes whose files still have the old address.

**Cost.** Up to two calls every 3 s while a replica that was once moved is silent.

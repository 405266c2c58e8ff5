# N23: a damaged snapshot on the leader keeps a new replica out

**Found by** an independent tester, which was a model.

**How it showed.** After one bit of the running leader's snapshot was flipped, a replica on an empty folder stayed at commit 0, and nothing said why.

**Cause.** A snapshot was checked only when it was loaded. Ratis sent the file again and again to a peer that refused it, until the leader's next
snapshot, which is hours away when idle, and never comes if that peer is needed for quorum.

**Fix.** While any peer lacks entries that the snapshot covers, the leader checks the file every 5 s. If it is damaged or gone, the leader logs a
warning and writes a new one from memory, without waiting for an entry.

**Test.** `LostDiskTest.aLeaderReplacesASnapshotThatHasRottedBeforeANewReplicaNeedsIt`.

**Cost.** While a replica is down or far behind, the leader reads its snapshot every 5 s.

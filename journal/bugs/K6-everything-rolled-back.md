# K6: storage that is rolled back along with every replica goes unnoticed

**Found by** the developers, and listed as a known issue.

**How it showed.** With the replica's folder and the storage put back to earlier copies, the leader went on, and used commit numbers again that running nodes had seen.

**Cause.** Nothing compared the leader with the nodes that follow it.

**Fix, for nodes that kept running.** Each poll of the feed says how far its node has come. If that is past the leader's commit, and a barrier shows that no other leader
exists, the leader stops and says why. That works until the new history has caught up, which a node that polls twice a second does not allow.

**Test.** `RestoreTest.aNodeThatOutlivesARollbackOfEverythingElseStopsTheLeader`.

**No fix is possible** if the other nodes are restarted too. They may start on any disk, so all that the cluster can read is then, byte for byte, what it was after a
crash at that earlier moment, when it must start. Only a client knows better: its producer's next `seq` gets 409.

**Cost.** Whoever rolls everything back on purpose must restart the other nodes too, or restore.

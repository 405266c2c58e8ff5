# N1631: an erasure succeeded while a node's disk held the value

**Found by** an independent tester, which was a model.

**How it showed.** A store that was down kept the files, and for 5 s after its restart. A running replica with a full disk kept a statement in its log.

**Cause.** The leader looked only at object storage. Nodes cleaned up by themselves, and nobody waited for them.

**Fix.** Before it confirms an erasure, the leader asks each store and replica whether its disk is clear. A store first deletes its leftovers. A store that is lost or stopped counts as holding the rows until it is forgotten.
The status names the nodes. The calls need the upgrade to be finalized. Workers are not asked, since their scratch files end with each task or at their next start.

**Tests.** `ReaperTest.anErasureWaitsForAStoreThatIsDownUntilItsDiskIsClear` and `itWaitsForAReplicaButNotForAStoreThatIsForgotten`.

**Cost.** One dead store or replica keeps erasures `running`, though their rows have left all queries. So does a store that was scaled away and not forgotten.

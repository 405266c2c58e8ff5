# B29: a forced restore failed if the leader took a backup just then

**Found by** CI on a busy machine. `ErasureTest` ran `restore --force`, which said that the cluster "no longer keeps that state", and changed nothing.

**Wrong guess.** That the leader had deleted the backup while the restore read its files, which takes longer since B21's fix. But the backup was still there, and had been held.

**Cause.** A restore reads the last mark, and then lists the backups. It took a backup for pinned only if that was older than the mark. One that was taken between the two
readings was not, so the restore demanded that no further mark follow, which a running cluster never grants.

**Fix.** A backup also counts as pinned if the replayed log says so.

**Test.** `RestoreModelTest.aForcedRestoreSucceedsWheneverTheLeaderTakesABackup`.

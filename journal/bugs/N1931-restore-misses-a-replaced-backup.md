# N1931: a forced restore called a backup damaged that a leader had just replaced

**Found by** `ErasureTest`, in a run of CI at a load average of 140.

**How it showed.** `restore --force` said that storage held no readable backup, and changed nothing. The running leader took one every 5 s.

**Cause.** The restore read the history, and then its newest backup again. In between, the leader had deleted that one. Reading the history allowed for this, but the second read did not.

**Fix.** If a backup cannot be read and the list of backups has changed, the restore chooses again.

**Test.** `GoingBackTest.theNewestBackupIsChosenAgainIfALeaderReplacesItMeanwhile`.

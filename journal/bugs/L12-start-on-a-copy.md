# L12: the cluster starts on the copy that its storage left behind

**Found by** an independent tester, which was a model.

**How it showed.** After a move of storage, the old `objects` value was put back. The cluster started and took appends, with rows missing.

**Cause.** A log could claim a term however far the witness was behind it. What a replica had heard of the witness was lost when it stopped.

**Fix.** A replica notes twice a second how far it knows the witness to reach. Storage is a copy if its last mark is behind that note, or if the log has an
entry of a term that it never granted. The replica then claims nothing, and exits if it is starting.

**Tests.** `RestoreTest.aReplicaTakesNothingOnACopyThatItsStorageHasLeftBehind`, with a copy from the middle of a term.

**What is left.** A copy from the last half second before every replica was killed is not noticed.

**Cost.** One small file in each replica's log folder, written without a sync. Storage that is put back from an earlier copy on purpose needs a restore.

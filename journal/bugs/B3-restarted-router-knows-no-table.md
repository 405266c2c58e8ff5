# B3: a router that restarts without replicas knows no table

**Found by** an independent tester, which was a model.

**How it showed.** In a cluster's first minute, a router that restarted while all replicas were down answered `Table t not found`.

**Cause.** It sought peers only among the nodes that the latest backup names, and the first backup names none. With no peer left, it served the backup.

**Fix.** If no peer has anything newer than the backup, `LastKnownTimeline` replays the log in object storage before the node serves. It does
that too if the latest backup is damaged, or there is none.

**Test.** `WithoutReplicasTest.restartedReadersAnswerFromTheLastCommit`.

**Cost.** Such a start takes as much longer as the replay.

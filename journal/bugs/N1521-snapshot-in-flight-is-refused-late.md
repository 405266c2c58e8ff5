# N1521: a snapshot that was under way when the quorum went was refused after 12 s

**Found by** an independent tester, which was a model.

**Cause.** The first fix asked the leader, and then for the list of snapshots. If the quorum went in between, the list came from object storage after some seconds, and the wait of 8 s began only then.

**Fix.** The list is asked for first, and the leader beside it. That was the tester's guess and ours, and the script failed as before.
The likelier gap was in every write that first reads the latest timeline. The leader named a commit and stopped, and the feed got that commit from storage 4 s later.
A feed that is a second late now has the leader asked again meanwhile.

**Test.** `LatestTimelineTest`, for the second gap. The first has only the tester's script.

# C29: a leader that keeps pausing never ends a dead node's session

**Found by** an independent tester of 0.4.0, which was a model. It paused the leader for 0.45 s in every 2 s, and killed a stream's writer.
The stream stood still for as long as the pauses went on, and the status called the writer alive. Nothing was lost.

**Cause.** After any gap of over 400 ms between its checks, `Leases.expire` started every lease afresh. So it forgot the silence that it had already counted.

**Fix.** The first gap since a node was last heard still gives it a whole lease. Each further gap excuses only its own length. So a dead node's session
ends after at most two leases of the time in which the leader listens. The catalog treats the leases of locks in the same way.

**Why not only the gap's length, from the first gap on?** A leader that is cut off counts up to 400 ms before it notices, and a node may have been silent for
a heartbeat's period by then. That would leave a live writer about half of its lease to find the leader again. `soDoesTheEndOfAnOutage` demands a whole one.

**Test.** `TimekeeperTest.aLeaderThatKeepsPausingEndsOnlyTheSessionsOfTheDead` failed with all four of its rhythms before the fix.

**Other timers that start afresh.** Each election restarts all sessions' leases, since a new leader cannot know what the old one heard. Each election also
renewed the leases of locks, which became [N1481](N1481-elections-keep-a-dead-clients-lock.md).

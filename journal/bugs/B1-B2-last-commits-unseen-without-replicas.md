# B1 and B2: the last commits stay unseen without replicas

**Found by** an independent tester, which was a model.

**How it showed.** All replicas were killed just after a push's 200, and answers lacked its rows until they returned (B1). If the commit was a
writer's allocation, stores withheld that task's live rows, and answers were partial for as long (B2).

**Cause.** The leader acknowledges a commit up to 50 ms before the feed carries it. Without a leader, followers asked replicas and peers, and
never read the witness, which has every commit before anyone hears of it.

**Fix.** `LastCommitSearch` compares the witness's last commit with the node's own. If no replica has it, the node replays the log onto the
latest backup, as `restore` does. The search starts once a poll is overdue and the link has no leader, since stores mark answers after a second.

**Not chosen.** Holding each acknowledgement until its epoch ends slows every write, and a reply can still die with the leader. Following a
witness that still grows would give stores that are cut off a timeline in which their own sessions have ended.

**Tests.** `WithoutReplicasTest` on processes, and `LastCommitSearchTest` for when a replay happens and when it must not.

**Cost.** Without a leader, each router and store lists the witness about every 2 s. One that lacks a commit replays up to a backup period of
log once, with the catalog on its heap. Until that ends, answers lack the commit or are marked partial. Replicas that hang, and break no
connection, are given up on only after 4 s. The replay was not timed at the brief's load.

# N1913, N1914: elections that keep coming keep a dead writer's session

**Found by** an independent tester, which was a model. It paused all three replicas for 0.9 s in every 2.4 s, and killed a stream's writer.
The writer stayed `alive` and its stream stood still for the whole 60 s (N1913). Of 76 answers, 29 lacked an event over 10 s old and had no mark (N1914).

**Cause.** Each election starts every lease afresh, and no reign lasted a lease. [C29](C29-stuttering-leader-keeps-dead-sessions.md) had left this open.

**Fix, in part.** Each replica adds up, over all of its reigns, how long it has listened in vain for a session. After two leases of that it pings a writer.
It ends the session if the ping fails within 400 ms, in the same reign, and no heartbeat has come. An answer starts the count again.
So elections alone end no session: the writer must also be unreachable.

**Rejected by reasoning.**

- Ending the session on the sum alone. Other leaders may have heard the node meanwhile, and a live node may need most of a short reign to find the leader.
- Keeping the sum only if a replica follows itself. The lead moves among replicas that pause together.
- Not counting each reign's first second. The tester's reigns had little more than that.
- One lease instead of two. A writer that was cut off with the leader would not get its whole lease after a single election.

**Tests.** `TimekeeperTest.electionsThatKeepComingEndTheSessionOfAKilledWriter` failed before the fix. Four tests beside it spare live writers.
In two runs of the tester's case, the stream went on after about 20 s. Until then, 10 of 17 and 4 of 14 answers still lacked the old event with no mark.
With the same pauses and no kill, 32 elections ended no session.

**Left open at the time.** That delay, which grows with the number of replicas that take turns. Also a writer that hangs or whose host is lost, since it refuses nothing,
and nodes of other roles, which serve no ping. `electionsThatKeepComingEndTheSessionOfAWriterThatHangs` is marked as expected to fail.
A whole fix probably needs the silence to be handed from one leader to the next.

**The fix is slower than we thought.** An independent tester paused all replicas for 0.9 s in every 1.65 to 1.8 s, with default settings. A killed writer's stream then stood still for 43, 63 and 96 s (N1940).
Each replica must itself listen for two leases, so the delay grows as reigns shorten.

**The whole fix** is [a count of silence on every replica](../session-silence.md), which replaced the pings.

# N930: restarted nodes starve the running ones

**Found by** the audit's `zone-kill`, on one machine. It changed no answer.

**How it showed.** When a zone's 13 nodes were started again, the other zones refused 291 queries, and a healthy writer lost its session.
Queries slowed in the second that the commands began, four seconds before any new node had joined.

**Cause.** `bin/varve start` puts its node in a new session, so that it outlives the terminal. Linux shares busy cores equally among sessions, and weighs `nice` only within one.
So each starting JVM had the weight of the whole running cluster, and the warm-up's own niceness counted for nothing.

**Fix.** A node with a zone starts in a session with a 28th of the weight, and takes the usual weight once it has warmed up. Where cores are scarce, it may warm up for 30 s.

**Test.** The audit's episode. No test of `bin/test` covers it, since it needs a full machine.

**Cost.** Such a node returns later. With the least weight that Linux has, on a machine that other work had filled, a writer's warm-up took 20 s in place of 3.

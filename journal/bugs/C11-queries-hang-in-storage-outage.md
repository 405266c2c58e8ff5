# C11: in an outage of object storage, queries got one stale answer and then timed out

**Found by** an independent tester, which was a model. It showed in most runs that began to query late, and seldom in those that queried throughout.

**Cause.** A router stays on its snapshot while stores hold that and cannot load the next. But only stores that were answering counted as
holding it, and a store is taken for silent when a scan takes 15 ms, as the first on a cold JVM does. With nobody holding its snapshot, and
the next one over 6 s old, the router moved on to a commit that no store could load. It never goes back.

This was shown before the fix, on real processes with one store and with two. After 500 queries to warm up, the outage alone did no harm.
Stopping the stores for 0.3 s during a query raised the router's commit by one, and every later query got 504.

**Fix.** A store that last said that it waits for storage counts as holding its snapshot, silent or not, for as long as the router knows it.
A router that is past such a store anyway, as a new one is, waits 2 s and then has the files read, which answers or names the outage.

**Test.** `StorageOutageTest.storesThatFallSilentForAWhileAreStillAskedForWhatTheyHold`.

**Cost.** If all copies of a slot die while they wait for storage, the router moves on only when their sessions end.

# N870: a lost writer's successor stood still for 15 s

**Found by** [losing a zone](../lanes-on-machines.md) at 3,000,000 events a second.

**How it shows.** Two successors began 2 s after the loss, each beside another task. By their machines' traffic they read a little, then nothing for about 15 s, and then at up to twice their partitions' rate.
Rows were up to 28 s late, and answers were marked partial for the 30 s that the run had left. The other six tasks kept their rate. No answer was wrong.

**Cause.** It was not traced in that run. 15 s is the longest that `Followers` holds a task for stores. One store had no spare cores, and may have been the only copy of some slots.
The two tasks of each writer also share its memory for reading.

A test then showed the same: under one strained store, an heir read three chunks and stood still, although it still owed rows that queries had shown.

**Fix.** An heir does not wait for stores until it has read those rows again. Stores have just dropped as many, so that takes no more of their room. It is bounded by the task's memory.
Later rows still wait for the stores, and answers are then [marked lagging](N1280-events-wait-in-kafka-unmarked.md). That part is [K19](K19-spills-feed-lagging-merges.md). The run on 32 machines was not repeated.

**Test.** `FollowersTest.aStrainedStoreDoesNotKeepAnHeirFromTheRowsThatItOwes`.

**Cost.** A strained store sorts about a second of the task's rows without a pause.

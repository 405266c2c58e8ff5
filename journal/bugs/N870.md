# N870: a lost writer's successor stood still for 15 s (open)

**Found by** [losing a zone](../lanes-on-machines.md) at 3,000,000 events a second.

**How it shows.** Two successors began 2 s after the loss, each beside another task. By their machines' traffic they read a little, then nothing for about 15 s, and then at up to twice their partitions' rate.
Rows were up to 28 s late, and answers were marked partial for the 30 s that the run had left. The other six tasks kept their rate. No answer was wrong.

**Cause.** Not traced. 15 s is the longest that `Followers` holds a task for stores. One store had no spare cores, and may have been the only copy of some slots.
The two tasks of each writer also share its memory for reading.

**Test.** None yet.

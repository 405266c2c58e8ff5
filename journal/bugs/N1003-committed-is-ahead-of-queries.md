# N1003: a unique table's stream shows offsets before its router has their rows

**Found by** an independent tester, which was a model.

**How it showed.** Once in about 150 batches, a stream's `committed` had reached the topic's end, and the next query through the same router lacked 15 of those rows. They showed later.

**Cause.** The offsets come from the metadata leader, and the router's timeline may not have the seal yet. On other tables, live rows cover that gap.

**Fix.** The stream's `GET` waits up to 2 s for the router's timeline. In 0.4.0, a router that was further behind still answered with the leader's offsets.
Now each seal and reset puts the sealed offsets into the timeline, and such a router answers with those of the timeline that it serves.

An unbounded wait would hide a stream's state when it is most needed. The tasks' cuts are in the timeline already, but a failed stream has none, and a new task's start at 0.

**Test.** `InboxRulesTest.aRouterGivesNoOffsetWhoseRowsItLacks`, which asks with each earlier timeline. The race was not reproduced on processes.

**Cost.** The wait, and one more number for each partition in a seal's delta.

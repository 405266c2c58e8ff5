# N1003: a unique table's stream shows offsets before its router has their rows

**Found by** an independent tester, which was a model.

**How it showed.** Once in about 150 batches, a stream's `committed` had reached the topic's end, and the next query through the same router lacked 15 of those rows. They showed later.

**Cause.** The offsets come from the metadata leader, and the router's timeline may not have the seal yet. On other tables, live rows cover that gap.

**Fix.** The stream's `GET` waits up to 2 s for the router's timeline. A router that is further behind still answers with the leader's offsets.

**Test.** None. The race was not reproduced.

**Cost.** The wait. No release had the bug.

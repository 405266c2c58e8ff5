# K19: stores fetched appends that lagging merges were about to take (open)

**Found by** [a run on 32 machines](../the-target-on-machines.md) with 480 tasks, whose object storage was saturated.

**Cause.** A tail that is short of room makes writers wait. After 10 s it moved its appends to their files, whatever merges were doing. That is a request for each append from each store,
to the storage that already held merges up. It also made room, so writers went on and merges fell further behind. The stores then [called storage stalled](K13-stale-for-want-of-cpu.md), and answers were 17 s old.

**Tried, and undone.** The 10 s counted only while merges took nothing from the tail. A tester, which was a model, then held a lock on a crowded hour beside a thin
stream, whose small merges kept resetting the count: the table's pushes got 429 for 55 s, against 4 s before. The cause above is from that run's account and from the code,
and the collapse was never reproduced, so the change went.

**Second try.** A lock's input [is merged now](../merge-pace.md), unless it is an edit's or an erasure's. A tail that is short of room spills that at once. For other appends, the 10 s count from when merges last took the
oldest, so a thin stream's merges reset nothing. `TailSpillerTest` has the three cases. The run on 32 machines was not repeated, so this stays open.

**Test.** `FullLoadTest`, marked.

**Since then** 32 machines have [read 480 partitions in 8 tasks](../lanes-on-machines.md), four times without a collapse. Storage stalled in one run, which cost freshness and no query. The marked test was not run.

Answers that lack such rows are now [marked lagging](N1280-events-wait-in-kafka-unmarked.md). Nothing more was tried to clear the backlog sooner, since one machine cannot carry that rate.

**Third try.** The slow clearing was traced to a ramp, which is gone. [A backlog now goes straight to files](../backlogs-as-files.md), and full tails no longer hold it back. `BacklogFilesTest` and `FollowersTest` have a stall and full tails.
Neither the marked test nor that rate has been run since, so this stays open.

**One lost upload.** A request's deadline allowed for a link of 256 KiB a second, so a commit of 4 MB whose reply was lost held its task up for 18 s or more. The first try now gets 2 s and four times what the node's slowest recent upload would take.
Against a server that never answered one upload of 8 MiB, the call ended within 2.5 s. A second upload beside the first was rejected, since it would add to the load of a storage that is only saturated. `S3DeadlinesTest` has the limits.
After storage had been down for 20 s at 30,000 events a second, the latest row showed 23 s after it was sent.

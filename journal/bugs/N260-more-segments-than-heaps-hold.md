# N260: one job made more segments than the nodes could hold

**Found by** an independent tester, which was a model.

**How it showed.** On the least heaps, a `REPLACE` wrote one row into each of 500,000 minutes. Both stores died of a full heap, the replicas
were at 350 of 384 MiB, and the router stopped answering.

**Cause.** Nothing bounds the segments of a table or of a replace. Measured with 100,000 segments, each takes 2.4 KB of a store's heap (6.7 KB
with 48 strings), 0.4 KB of a router's or worker's, and about 0.8 KB of a replica's.

**What is fixed.**

- A worker bounds the list of segments that one piece of a job has uploaded.
- The feed kept 8,192 deltas of any size, and on followers they kept replaced segments alive. They are encoded, and bounded in bytes.

**A design that was built and removed** is in 5920ddc6. Heartbeats carried each node's heap, the leader logged what the smallest held, and
the catalog refused any command that grew past that. It stopped the job of 500,000 in 8 s. But it assumed that one store holds every segment
open, so it allowed 52,428 segments on the least heaps where 100,000 had worked, and would have refused a month's 900,000 on stores of 8 GiB. It also
changed version 3 of the rules, which had been released meanwhile. The cause is what a store keeps for each segment, so that is what should shrink.

**Tests.** `FeedTest.theHistoryIsBoundedInBytesThoughNobodyPolls`, and `PartStagerTest.aPartWhoseSegmentsAreMoreThanAThreadsHeapIsRefused`.

**One job is now bounded.** From version 6, a replace, a backfill or a load of the lake is refused at the part by which it has staged over 100,000 more small segments than its buckets had.
A small one has at most 32,768 rows. The check comes at each part, since stores load staged files before the commit. Unlike the removed design, it bounds no table, refuses no rewrite of what is there, and lets a month of full segments in.
Its price is that even large heaps must take a year of minutes in six jobs. `ManySegmentsTest` has the cases.

**What is left.** Many jobs or appends can still add up to more segments than the least heaps hold.
Closing idle segments would save only half of that, and one query needs them all at once. A fix needs a timeline that stores hold in part, which was not tried.

**A lead.** The store's cache is bounded only by bytes on disk, so tiny files are all opened. Charging each open file at least the capacity divided by what the heap can hold would bound them with no new mechanism. It was not tried.

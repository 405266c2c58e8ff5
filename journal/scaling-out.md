# Bottlenecks on several machines

The machines and the method are in [release-on-machines.md](release-on-machines.md).

## One worker merged the current hour, and every store fetched the result

**Problem.** A bucket belonged to one worker, and a merge of under 2.2 million rows made one segment with
every slot in it. So one worker did all the merging of the hour that matters, and each store downloaded
and kept every small merge whole. We found this by reading the code, before any run.

**Options**, reasoned only:

- Deal out whole packs, so that each is read once. Every worker would then write a tiny segment for each
  late bucket every second, which is 720 each when lateness is scattered.
- Give each store a range of neighbouring slots, so that a few cuts would do. A joining store would move
  far more than its share.
- Keep a *large* bucket slot by slot, and let each worker merge its own slots. We built this. Small
  buckets are merged as before, and so is everything on one worker and two stores.

`SharedMergesTest` runs the real schedulers in virtual time, scaled so that it stands for 3,000,000 events
a second, for a minute, with 16 stores. In rows for each row appended:

| | Written by merges | By the busiest worker | Fetched by all stores | Segments at the end |
| --- | --- | --- | --- | --- |
| One worker, whole merges | 5.6 | 5.6 | 49 | 125 |
| Eight workers, by slot | 5.8 | 1.5 | 12.4 | 656 |

**What failed.** The first version dealt each large append to any worker. On machines, four workers then
got about 125,000 rows of a table each second, just under the size from which a merge is split by slot.
Each of six stores received about 100 MB/s at 1,000,000 events a second, more than all the workers wrote.
Appends now go to only as many workers as can each fill a merge. A store then received 28 MB/s with six
stores and with nine, at 600,000 and 900,000 events a second. The rates differ, so that is not a clean comparison.

## A slow pair of stores brought down the others

The same run collapsed: 34,589 queries failed, one router sent 108 MB/s instead of 7, writers queued
2 GB of replies for one connection, and a store lost its session twice. No answer was wrong.

A router waits up to 6 s for a slot's two stores to publish a commit, and meanwhile plans on the one
before. The other stores dropped that commit after 2 s. Each query then carried the table's view, and made
its store ask every writer for all its live rows again. With two stores this cannot happen, since a router
waits only when both are slow. We inferred this from the code and the traffic, and did not trace it.

A store now keeps a commit that it is still asked for, up to 7 s. That went in together with the fix above
and with letting requests wait for a slow store, and the event rate was lowered too, so the next run's
success can't be credited to one of them.

## Deleted segments filled the stores' disks

Two and a half minutes into loading a real hour, each store had 3 to 4 GB of segments and had used 16 to 19 GB
of disk. Some 12,000 deleted files were still mapped. A mapping goes when the collector finds its segment
unreachable, and we had counted on a major collection every 30 s. ZGC seems to clear such references only once
they are old, which takes many cycles. One requested collection gave the space back within seconds.

A store now requests one when removed files reach a sixteenth of its free disk, or number 8,192. Closing each
mapping by hand would need a count of its readers on every scan.

## A lost request stalled a job

A job's holder first waited five minutes for a worker that still had its session. The simulation dropped one
message and found the stall. The holder now takes the largest piece itself, and judges the others by its own time.

## A restarted router refused good queries

The first rolling restart failed 10 queries with `Table clicks not found`. A router starts from the timeline
that it last saved. Running a query waited for a fresh one, but planning it did not.

## The outage after a writer's power loss was a compaction

**Problem.** On 24 machines a writer lost power, and nearly all queries failed for the 95 s that the load lasted. We
guessed at its successors' burst of reread rows.

**That was wrong.** On 8 machines the same fault cost nothing. In the first run's logs the workers were busy at that
moment: both tables' current hours, of 47 million rows each, were being compacted. We ran 3bf8520 again on 24 machines
with no fault at all, and it collapsed at the same second. From a cold start it collapsed at the first compaction, and
five of nine stores ran out of heap. The busiest store, and one of three routers:

| Seconds into the compaction | Store's incoming MB/s | Its tail, MiB | Its scans waiting | Its heap, GiB | Router's hedges a second |
| --- | --- | --- | --- | --- | --- |
| Before | 34 | 137 | 0 | 1.3 | 15 |
| 6 | 80 | 339 | 14 | 1.7 | 37 |
| 12 | 125 | 414 | 104 | 2.2 | 174 |
| 19 | 75 | 343 | 1,629 | 2.8 | 384 |
| 46 | 82 | 738 | 3,350 | 5.6 | 1,000 |

The job's outputs each spanned several slots, so up to six stores fetched each, on all twelve loaders at once. Fresh rows
piled up meanwhile, which made scans dearer. One thread ran all long scans. A store that was short of CPU went silent for
15 ms, so routers hedged. Waiting scans kept old images alive, the collector took up to 39% of the process, and in the end routers
asked for ad hoc images.

**Fixes.** Routers refuse what a store cannot answer within a second, and long scans have more threads. With those two, and
cheaper upkeep of the tail (61ec838), the cluster survived, with a p99 of 337 ms in the worst 5 s. Then jobs came to write one
segment for each slot, stores to fetch large outputs in turn (`BulkLoads`), and routers to hedge less after each false
alarm. They went in together, so we can't say what each gave. [The result](release-on-machines.md#faults) is in the manual.

## A query on all keys read every fresh row on every store

The top 20 of all advertisers is 4% of the queries. Its cost over the whole cluster is the rate of queries times that of
events, so it grows with the square of the size. On 32 machines at 1,500,000 events and 6,000 queries a second,
reading raw tail blocks took a fifth of a store.

- A router chose the stores by load, so each was asked for ever different slots. The slots are part of a cached result's key.
  A query of more than two legs now gives each slot to a fixed store.
- A store that was ahead of the common cut scanned whole blocks to find that no row of them counted. It now skips them.
- The result of a block is now cached under the names of its visible chunks.

## The store's loop got one share in fifteen

In a collapse the loop used 0.2 cores, and so looked idle. It was sharing four cores equally with twelve loaders and the
scans. It now asks for `nice -10`, which Linux grants only with the right to raise priority. All our runs had that right.

## One lost store made all the others start over

A store whose slots changed built a new replica and served from it at once. With twelve stores one loss changes nearly
everyone's slots. Each then lacked the live rows, fetched every fresh origin's file whole (170 MB/s, against 35), and lost its
cached results. In a run with one store cut off for 10 s and another restarted, 22,587 queries failed.

Now a lost store keeps its slots for 30 to 60 s, a new replica follows the writers before it serves (`Standby`), and it takes over
the old one's shelves. With the same seed and faults none failed through either, though 1,868 did at a later compaction. The price is one
copy of those slots for a minute.

**That result did not hold.** At 671d289 the same seed and faults had 13,986 failures, starting when the first store came back. We suspected
that commit's later copying of tail blocks, and ran once more with it undone: 15,452 failed. So it was not the cause, and one good
run in three may have been luck with the machines' speed. [The causes](losing-a-store.md) were found later.

## The loop was the limit of ingestion

At 3,000,000 events a second on 16 stores of 8 cores, the loop of the store with the largest keys was full, with
other cores idle. Of its time 41% went to copying tail blocks, once for each worker that took some of their origins.

| With 4,000 queries a second, before the compaction | The loop, cores | Long scans, cores | p99 of the run |
| --- | --- | --- | --- |
| Copy at once (f38f040) | 0.85 to 0.97 | 0.6 to 1.9 | Timeouts |
| Copy when the last merge has come (not committed) | 0.65 to 0.72 | 2.2 to 2.7 | 3.7 s |

A block with a hidden origin cannot answer from its rollups, so the cost only moves. The code now lies between: it copies a block
when half of it has gone. Large blocks are now [sorted on other threads](back-pressure.md), and the loop takes 0.2 to 0.3 cores at that rate.

## Then the tail's bound, and then the largest key

With sorting off the loop, 32 machines took 4,200,000 events a second between compactions, yet had a p99 of 740 ms at 2,500,000. A compaction's
frozen appends doubled the busiest tail, which passed four fifths of its bound. The store then fetched every append whole, at 260 MB/s
instead of 60. With a larger bound, ten seconds' patience and quicker merges, p99 at 2,500,000 was 56 ms.

What runs out now is the CPU of the two stores that hold the largest key. One of them, at 3,600,000 events and 1,500 queries a second:

| Cores | Long scans | Fetching: loaders and the S3 gateway | Tunnels and the kernel | Collector | Sorting | The loop | Compiler | In all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Between compactions | 0.41 | 0.45 | 0.7 | 0.31 | 0.35 | 0.26 | 0.15 | 2.9 |
| During one | 0.93 | 0.6 | 0.7 | 0.39 | 0.37 | 0.26 | 0.15 | 3.7 |

Its tail was 1.35 times the mean and twice the smallest. The other stores had about a core to spare.

| Option | Verdict |
| --- | --- |
| Weigh slots by their rows | Not built. By arithmetic it gains about a third at twelve stores. All stores must agree on the weights, and the timeline shows them only once an hour is large enough to be kept slot by slot. So slots would move at peak load, which is [when that hurts](losing-a-store.md#taking-over-a-lost-stores-slots). Weights kept in the catalog would be the better way, and change its format. |
| More copies of a hot slot | Not built. It shares that key's queries, but each copy takes in all its rows. |
| Keep tail blocks apart by the worker that will merge them, so that each leaves whole | Not built. We took blocks with hidden rows for the main cost of wide queries. Counted, they were a fifth to a quarter of the tail's rows that those read. |

## One key limits 3,000,000 events with 15,000 queries

A query on one key costs in proportion to that key's fresh rows, so its stores' load is the product of the two rates. On 16 stores of 8 cores,
the largest key's two used 7.5 cores each and the median store under 4. Two thirds of their long scans read raw tail blocks.

That run also stalled for 20 s with idle cores. The stores' heaps were then growing into memory that they had not touched, which we take for the
cause. But the stall made ordinary scans overrun their 250 ms, so their shapes went to the one thread for slow queries, and stayed there
while it had a queue. A shape now leaves as soon as one of its scans proves quick (`SlowLane`).

## What the test rig got wrong

- Memory that a virtual machine touches for the first time cost some 16 core-seconds a GiB there. Senders stalled for 10 s as
  their heaps grew, and then sent at twice the rate, just as the first compaction began. Several collapses that we took for the
  limit of ingestion were that burst. Senders and stores now touch their heaps at the start.
- A generator that was still checking one run while it asked the queries of the next seems to have raised p99 several times over. So did
  simulation seeds on the same machines. We reported a slowdown on that evidence, and had to take it back.
- SeaweedFS put its first volumes on the servers that had registered first, and one of six served most of the traffic.
- After a power loss, the restarted machine's S3 gateway and the SeaweedFS master each spun on a core or more. A gateway now comes back on another port.
- Machines differ more than builds do. Two writers took 1,400,000 events a second on 1.2 cores each in one cluster, and needed 2.5 in another.
  A curve must be measured on one set of machines, and a first run on cold compilers is much worse than the second.

## Wrong guesses

We expected the live feed, where every store polls every task, and every worker reading every pack, to be the
first limits. At 3,000,000 events a second, with 64 tasks and 16 stores, eight writers used 1.2 cores each and eight workers 1.5.
Both costs still grow with the product of two counts, and neither was tried at 480 tasks on machines.

## Still open

- **Placement counts slots, not rows.** The two stores of a key with a tenth of the rows fill first.
- **Writers slow down for a store's memory, but not for its cores.** Offered too many events, eight slow machines took them all, and queries starved.
- **Compacting the current hour is the worst moment.** The appends that it freezes stay in the tails until it commits, and then every
  cached result for that hour is gone at once.
- **A query whose window ends some seconds ago** reads the newest segments and blocks raw, and costs several times one that ends now.

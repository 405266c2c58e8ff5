# Lanes and the logged cut on separate machines

## The question

One machine of 32 cores carries 300,000 events and 1,500 queries a second on 16 to 45 stores, in 9 to 16 cores. Ten times that does not fit on it, and its processes
cannot lose a network or a zone. [The last attempt](the-target-on-machines.md) collapsed on requests to object storage, which lanes have since divided by 60.

1. Do 32 machines of 8 cores now hold 3,000,000 events from 480 partitions and 15,000 queries a second, at a p99 under 50 ms? If not, what runs out?
2. Do they hold at least 80% of four times what 8 machines hold?
3. What does the loss of one machine of each role cost at that load, and that of a zone, with 2 ms between zones?

The second needs 8 and 32 machines, so we start with 8, and add the others once those work.
That was the plan. For lack of time we took all 32 at once, ran them first, and gave most back before the run on 8.

## Answers

[The manual](../docs/operations/scale.md) has the method and the figures. With Kafka, storage and the generators we held up to 59 machines, for half an hour.

1. **No, but it no longer collapses.** The last attempt refused or timed out up to 27% of queries. Now none is refused, and in undisturbed stretches the p99 of 5 s is 30 to 60 ms, with a median of 7.
   The filer went from 7 cores to under 1. Stores used 2 to 4 of their 8 cores, writers 1 to 2, workers 1 to 3 and routers 1. So by cores alone about 16 machines would do. That was not tried.
2. **No.** Events scale, but 8 machines also answered three times their share of queries, at the top of their ladder, and 32 only one and a half times.
3. Queries go on through each loss, and no answer was wrong. Freshness does not. Timeouts began only once a router was cut off, and the generator keeps trying that router. We did not check that all went there.

Machines were lost by cutting them off for good, so nobody got a reset.

## The runs at the full load

| Build | What differed | p99 | Result |
| --- | --- | --- | --- |
| `f14b9377` | Heaps of 10 GiB | 1,636 ms | 350 refused, and rows up to 22 s late. The generator itself lagged by 760 ms at p99. None of 1,761,679 answers was wrong. |
| `7d13c929` | Only the stores were restarted. | | Abandoned and unchecked, since the rig's storage failed. |
| `7d13c929` | A machine of each role lost | 97 ms | Events kept their rate through the loss of the store and the replica. They stopped for 7 s about 10 s after the worker's loss, as a compaction began, and never caught up. |
| `dd8960bf` | Three zones, and a ladder | 70 ms | Events kept their rate for 70 s, until storage stalled. |
| `dd8960bf` | The same cluster, warm, and a zone lost | 97 ms | For the 50 s before the loss, each 5 s had a p99 of 31 to 47 ms. |

## A change of width that never ended

In the first and third runs, three or four stores received 200 to 300 MB a second, and the others 45. One's tail held 1.7 GB, against 0.35.

**A wrong guess** was that a move of shards could not finish. A standby replica took over only at a moment with under 82,000 rows being sorted, which a busy store may never have.
We made that bound relative (`7d13c929`), and the next run looked the same. That commit's message states the guess as a fact. The change stays, and has no test or measured gain.

We then read the placement from a backup. The table had 16 groups, and the planner had evened them out well. But the other 48 slots weighed next to nothing, and it had used them as small change:
one store had 47 of the 64 slots, and most had 2. The largest key then called for 64 groups. The stores with many slots began to load up to three quarters of the table, and the switch waited for them until the load ended.

A store now gets such a slot only if it has fewer than the giver. And a group within 1.4 times the mean store's load is no longer divided, where the bound was 0.75. Together, these took
storage's output from about 1,300 MB a second to 750, and the median query from 12.8 ms to 7.6. The later run also had zones.

## What is left

- **Catching up.** After the stall, intake rose only to about 1.1 times the rate of events, with every role's cores half idle. We suspect the tail's bound of 3 million unmerged rows, and merges that wait for storage. It was not traced.
- **[A successor that stands still](bugs/N870.md).**
- **The first 20 s.** The table went from 4 groups to 16 during the load of history. Its anchors then put 1.8 to 2.1 times the mean on one store, until a move mended that.
- **The checker.** It took 4.5 minutes for a run of 3, on 8 cores. By arithmetic, the largest key's rows of ten minutes do not fit in 32 GiB.

## What the rig got wrong

- All S3 gateways listened on one loopback port, so SeaweedFS's master took them for one client. They spun on a core each, and after some were restarted, storage stopped answering. Each now has its own port. The first run had this fault.
- At times nearly all writes went to one volume server, and commits waited for seconds. We had the master vacuum every 10 s, which may be the cause.

# K13: a busy node took itself for cut off

**Found by** the wide audit: a router in a cold start gave 43 stale answers that lacked rows acknowledged over 5 s before. The manual was changed to excuse that.

**Causes.** Stale answers are for a node that is cut off, and two kinds of overload looked like it. Both were read from the code, and then shown in the simulation.

- A router whose threads read late times out on metadata, while scans, which have longer, still get through.
- A store called storage stalled once an epoch had waited a second for a file, even if that file only stood in the queue of its loaders. Routers then served the last snapshot for as long as that lasted.

Pushes had two holes of their own, which `CollapseTest` showed with other seeds. A writer forgot stores that had lost their sessions, as the slowest do, and so took everything. And each time that
its own batches had shown, it let in two more seconds of them, however long they had taken.

**Fix.** A router without the leader's word holds queries if it also hears no store in time, or if its stores have later commits while it has not given the leader up. They get 429 after half their time.
A store is stalled only while a request to storage has failed or is taking long. A writer goes on asking a store for 15 s after its session, and after a batch that took 2 s to show, sends one at a time.

**Tests.** `SlowStoresTest`, `StorageOutageTest.storesThatAreOnlyBehindWithTheirLoadsGiveNoStaleAnswer` and `BackPressureTest`. No real router was starved for this.

**Cost.** If every store is paused, pushes are refused for 15 s longer.

**Still open.** `sharded` was not run again. Its 16 s were counted from Kafka, so they may have been a stream that waited for [cold stores](K16-ready-before-warm.md), which the promise allows.
A starved leader still makes answers stale. For slow storage see [N246](N246-slow-storage-gives-late-answers.md).

**Since then** `sharded` has [shown rows within 390 ms](../steady-widths.md#results) at p99, once on 16 stores and twice on 32. Only the starved leader remains.

**Starving replicas on purpose.** We stopped and continued them by signals, as a CPU quota does, for 15 s each time. There were three replicas with the standard profile, four producers and about 600 queries a case, in one run on a busy machine.

| Stopped, then running, in ms | The leader alone: pushes | Stale | All three: pushes | Stale |
| --- | --- | --- | --- | --- |
| Never stopped | 550 | 0 | | |
| 90, 10 | 155 | 0 | 143 | 0 |
| 98, 2 | 470 | 0 | 37 | 0 |
| 200, 5 | 301 | 0 | 7 | 408 |
| 400, 20 | 541 | 0 | 2 | 392 |
| 1,000, 50 | 595 | 0 | 1 | 417 |

So our name for this bug was wrong. A leader that is starved alone is replaced, in the last four rows, and marks nothing. It took starving all replicas, and then almost nothing commits, as without quorum.
No query failed, and none lacked a push of 5 s before. The late answers of [the chaos run in CI](../quick-ci.md#clusters-of-full-size-run-last), whose other nodes were starved too, were not reproduced.
No fix was tried: a router that cannot confirm its commit must either say so, or hold queries against promise 5.

**The marked test** is now `StarvedReplicasTest`, which stops all three replicas for 400 ms and lets them run for 5. The test on 16 stores, which bore the mark before, starves nothing. It stays in `FullLoadTest` without one.

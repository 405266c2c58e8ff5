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

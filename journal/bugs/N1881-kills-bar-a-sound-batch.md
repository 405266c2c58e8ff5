# N1881: two killed writers barred a sound batch

**Found by** an independent tester of the watch on batches, which was a model.

**How it showed.** Two writers with heaps of 640 MiB were killed while each read a batch of 57 MB. The third refused it with 503, as if it had filled their heaps.

**Cause.** A writer warned the others once its heap had grown by a third. That share was chosen for stores, whose queries get a quarter. A batch may take half.

**Fix.** A writer warns only of growth beyond `writer.appendBytes`.

**Test.** `HeapGrowthTest.whatSoundWorkMayHoldIsNoAlarm`. Only the tester's script covers a writer's use of it.

**Cost.** A deadly batch is noticed later, so its warning may not get out. The [trials](../suspects.md#merges-seals-rollups-batches-and-parts) of such a batch were not repeated.

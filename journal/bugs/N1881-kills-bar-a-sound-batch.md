# N1881: two killed writers barred a sound batch

**Found by** an independent tester of the watch on batches, which was a model.

**How it showed.** Two writers with heaps of 640 MiB were killed while each read a batch of 57 MB. The third refused it with 503, as if it had filled their heaps.

**Cause.** A writer warned the others once its heap had grown by a third. That share was chosen for stores, whose queries get a quarter. A batch may take half.

**Fix.** A writer warns only of growth beyond `writer.appendBytes`. A worker, for which the tester suspected the same, warns only beyond the share of its rewriting threads. The tester's script showed the bug in 3 runs of 4 before, and in none of 3 after.

**Test.** `HeapGrowthTest.whatSoundWorkMayHoldIsNoAlarm`. Only the tester's script covers a writer's use of it.

**Cost.** A deadly batch, merge or seal is noticed later, so its warning may not get out. The [trials](../suspects.md#merges-seals-rollups-batches-and-parts) of such work were not repeated.

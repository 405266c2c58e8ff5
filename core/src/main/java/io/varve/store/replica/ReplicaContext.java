package io.varve.store.replica;

import io.varve.cluster.MergeBacklog;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.StoreEnv;
import io.varve.store.tail.TailMemory;

/**
 * What the replicas of all a store's tables share.
 *
 * @param table the id that {@link #of} was given, or 0
 * @param onNews is told when publishing the same epoch again would give better images
 */
record ReplicaContext(
    StoreEnv env,
    SegmentCache cache,
    TailMemory tailMemory,
    StorageReads storage,
    PushedPacks packs,
    Intake intake,
    MergeBacklog unmerged,
    long table,
    Runnable onNews) {
  ReplicaContext of(long id) {
    return new ReplicaContext(
        env, cache, tailMemory, storage, packs, intake.of(id), unmerged, id, onNews);
  }

  /** Whether the table's writers should slow down until merges have caught up. */
  boolean awaitsMerges() {
    return unmerged.holdsBack(table);
  }
}

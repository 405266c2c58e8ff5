package io.varve.store.replica;

import io.varve.store.cache.SegmentCache;
import io.varve.store.env.StoreEnv;
import io.varve.store.tail.TailMemory;

/**
 * What the replicas of all a store's tables share.
 *
 * @param onNews is told when publishing the same epoch again would give better images
 */
record ReplicaContext(
    StoreEnv env,
    SegmentCache cache,
    TailMemory tailMemory,
    StorageReads storage,
    Intake intake,
    Runnable onNews) {
  ReplicaContext of(long table) {
    return new ReplicaContext(env, cache, tailMemory, storage, intake.of(table), onNews);
  }
}

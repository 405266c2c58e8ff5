package io.varve.store.replica;

import io.varve.store.cache.SegmentCache;
import io.varve.store.env.Surroundings;
import io.varve.store.tail.TailMemory;
import java.util.function.BooleanSupplier;

/**
 * What the replicas of all a store's tables share.
 *
 * @param late whether epochs are queueing up
 * @param onNews is told when publishing the same epoch again would show more
 */
record ReplicaContext(
    Surroundings around,
    SegmentCache cache,
    TailMemory tailMemory,
    StorageReads storage,
    BooleanSupplier scansQueue,
    BooleanSupplier late,
    Intake intake,
    Runnable onNews) {}

package io.varve.store.replica;

import io.varve.store.cache.SegmentCache;
import io.varve.store.env.Surroundings;
import io.varve.store.tail.TailMemory;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * What the replicas of all a store's tables share.
 *
 * @param received counts the bytes of fresh rows that are taken in
 * @param onNews is told when publishing the same epoch again would show more
 */
record ReplicaContext(
    Surroundings around,
    SegmentCache cache,
    TailMemory tailMemory,
    StorageReads storage,
    BooleanSupplier scansQueue,
    LongConsumer received,
    Runnable onNews) {}

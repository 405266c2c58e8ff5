package io.varve.store;

import java.util.List;

/**
 * Where each origin of a bucket is read: from a file, from the tail, or not at all because it has
 * no rows in this store's slots.
 *
 * @param coverage sums all the origins that were accounted for in one of those ways
 * @param fileSlots the slots in which each file has rows
 */
record BucketImage(
    long coverage, CachedSegment[] files, long[] fileSlots, List<FreshOrigin> fresh) {}

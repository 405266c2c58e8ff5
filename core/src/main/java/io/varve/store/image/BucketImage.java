package io.varve.store.image;

import io.varve.store.tail.FreshOrigin;
import java.util.List;

/**
 * Where each origin of a bucket is read: from a file, from the tail, or not at all because it has
 * no rows in this store's slots.
 *
 * @param coverage sums all the origins that were accounted for in one of those ways
 */
public record BucketImage(long coverage, List<HeldFile> files, List<FreshOrigin> fresh) {}

package io.varve.store.image;

import java.util.List;

/**
 * How a bucket is read.
 *
 * @param coverage that of the origins which are in the tail, or have no rows in this store's share.
 *     Each file accounts for its own.
 * @param files the same object for as long as they stay the same
 */
public record BucketImage(long coverage, List<HeldFile> files) {}

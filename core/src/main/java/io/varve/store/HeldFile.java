package io.varve.store;

/**
 * A committed segment that is read from its file, with what is known of it unopened.
 *
 * @param slots those in which it has rows
 */
record HeldFile(CachedSegment copy, long slots, long minTime, long maxTime, long rows) {}

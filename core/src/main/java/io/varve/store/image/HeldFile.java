package io.varve.store.image;

import io.varve.schema.Slots;
import io.varve.segment.RowSet;
import io.varve.segment.RowsInSlots;
import io.varve.store.cache.CachedSegment;

/**
 * A committed segment that is read from its file, with what is known of it unopened.
 *
 * @param slots those in which it has rows
 */
public record HeldFile(
    long origin,
    long lastCommit,
    CachedSegment copy,
    long slots,
    long minTime,
    long maxTime,
    long rows) {
  /** Adds to its rows what is known of their slots. */
  public RowSet inItsSlots(RowSet read) {
    return slots == Slots.ALL ? read : new RowsInSlots(read, slots);
  }
}

package io.varve.store.image;

import io.varve.cluster.FileShares;
import io.varve.schema.Slots;
import io.varve.segment.RowSet;
import io.varve.segment.RowsInSlots;
import io.varve.store.cache.CachedSegment;

/**
 * A committed segment that is read from its file, with what is known of it unopened.
 *
 * @param slots those in which it has rows
 * @param fresh whether other stores may have it in their tails
 */
public record HeldFile(
    long origin,
    long lastCommit,
    CachedSegment copy,
    long slots,
    long minTime,
    long maxTime,
    long rows,
    boolean fresh) {
  public HeldFile(
      long origin,
      long lastCommit,
      CachedSegment copy,
      long slots,
      long minTime,
      long maxTime,
      long rows) {
    this(origin, lastCommit, copy, slots, minTime, maxTime, rows, false);
  }

  /** See {@link FileShares#readersOf}. */
  public long readers(long preferred) {
    return FileShares.readersOf(origin, slots, fresh, preferred);
  }

  /** As if all its rows were in the slots of its readers. */
  public HeldFile readFor(long readers) {
    return readers == slots
        ? this
        : new HeldFile(origin, lastCommit, copy, readers, minTime, maxTime, rows, fresh);
  }

  /** Adds to its rows what is known of their slots. */
  public RowSet inItsSlots(RowSet read) {
    return slots == Slots.ALL ? read : new RowsInSlots(read, slots);
  }
}

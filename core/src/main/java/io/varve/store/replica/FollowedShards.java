package io.varve.store.replica;

import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.segment.SegmentSummary;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Stripes;
import java.util.stream.IntStream;

/**
 * The part of a table that a store follows.
 *
 * @param keyColumn gives each row its slot. With -1, a row has the slot of its origin.
 */
public record FollowedShards(int keyColumn, ShardRange range) {
  public long slots() {
    return range.slots();
  }

  /** Whether another share is this one, perhaps without some slots. */
  boolean covers(FollowedShards other) {
    return keyColumn == other.keyColumn
        && range.stripes() == other.range.stripes()
        && (other.slots() & ~slots()) == 0;
  }

  /** Whether it has the live rows of a task. */
  boolean follows(long task) {
    return range.hasStripe(Stripes.ofTask(task));
  }

  /** The slots in which a committed entry may have rows. */
  long slotsOf(Entry entry) {
    return keyColumn < 0 ? Slots.only(Slots.of(entry.origin())) : slotsOf(entry.stored().summary());
  }

  /**
   * Whether a merge's or a replace's output may have rows in this share, whatever origin it gets.
   */
  public boolean mayOverlap(StoredSegment segment) {
    return (slotsOf(segment.summary()) & slots()) != 0
        && range.hasStripe(Stripes.ofFile(segment.file()));
  }

  private long slotsOf(SegmentSummary summary) {
    return summary.keyColumn() == keyColumn ? summary.slots() : Slots.ALL;
  }

  /** A bucket with at least the entries that it overlaps, found without unpacking the others. */
  Bucket partOf(Bucket bucket) {
    return bucket.inSlots(keyColumn, slots());
  }

  /** A pending entry may get rows in any slot. */
  boolean overlaps(Entry entry) {
    return range.hasStripe(Stripes.of(entry))
        && (entry.data() == null || (slotsOf(entry) & slots()) != 0);
  }

  /** This share's rows, of an entry that it overlaps. */
  public RowBatch select(RowBatch rows) {
    if (keyColumn < 0 || slots() == Slots.ALL) {
      return rows;
    }
    byte[] slotOfRow = rows.slots(keyColumn);
    return rows.take(
        IntStream.range(0, rows.rows())
            .filter(row -> Slots.contains(slots(), slotOfRow[row]))
            .toArray());
  }
}

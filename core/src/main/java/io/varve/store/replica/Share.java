package io.varve.store.replica;

import io.varve.schema.Slots;
import io.varve.segment.RowBatch;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;
import java.util.stream.IntStream;

/**
 * The part of a table that a store follows.
 *
 * @param keyColumn gives each row its slot. With -1, a row has the slot of its origin.
 */
public record Share(int keyColumn, long slots) {
  /** The slots in which a committed entry may have rows. */
  long slotsOf(Entry entry) {
    return keyColumn < 0 ? Slots.only(Slots.of(entry.origin())) : slotsOf(entry.stored().summary());
  }

  /** Whether a segment may have rows in this share, whatever origin it gets. */
  public boolean mayOverlap(SegmentSummary summary) {
    return (slotsOf(summary) & slots) != 0;
  }

  private long slotsOf(SegmentSummary summary) {
    return summary.keyColumn() == keyColumn ? summary.slots() : Slots.ALL;
  }

  boolean overlaps(Entry entry) {
    return (slotsOf(entry) & slots) != 0;
  }

  /** This share's rows, of an entry that it overlaps. */
  public RowBatch select(RowBatch rows) {
    if (keyColumn < 0 || slots == Slots.ALL) {
      return rows;
    }
    byte[] slotOfRow = rows.slots(keyColumn);
    return rows.take(
        IntStream.range(0, rows.rows())
            .filter(row -> Slots.contains(slots, slotOfRow[row]))
            .toArray());
  }
}

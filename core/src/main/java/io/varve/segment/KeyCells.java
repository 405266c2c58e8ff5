package io.varve.segment;

import io.varve.schema.Slots;
import io.varve.segment.bytes.Bits;
import io.varve.segment.column.Identities;
import java.util.BitSet;

/**
 * A <em>cell</em> is a 256th of a slot. Merges divide large buckets into ranges of cells, so most
 * keys lie in one segment of each.
 *
 * <p>Stored metadata records each segment's range, so these functions must never change.
 */
public final class KeyCells {
  private static final int PER_SLOT = 256;
  private static final int LAST_MASK = 0xFFFF;

  public static final int COUNT = Slots.COUNT * PER_SLOT;
  public static final int OF_NULL = Slots.OF_NULL * PER_SLOT;

  /** The {@link #range} of every cell. */
  public static final int ALL = 0;

  private KeyCells() {}

  public static int of(long key) {
    return Slots.of(key) * PER_SLOT + Bits.home(key, PER_SLOT);
  }

  public static int of(String key) {
    return of(key.hashCode());
  }

  public static int of(Identities rows, int row) {
    return rows.isText(Identities.KEY)
        ? of(rows.text(Identities.KEY, row))
        : of(rows.value(Identities.KEY, row));
  }

  /** Packs a range, which includes both ends. */
  public static int range(int first, int last) {
    return first << Short.SIZE | (COUNT - 1 - last);
  }

  static int firstOf(int range) {
    return range >>> Short.SIZE;
  }

  /** The cell after a range's last. */
  static int endOf(int range) {
    return COUNT - (range & LAST_MASK);
  }

  /** The slots that a range touches. */
  public static long slotsOf(int range) {
    return (Slots.ALL << (firstOf(range) / PER_SLOT))
        & (Slots.ALL >>> (Slots.COUNT - 1 - (endOf(range) - 1) / PER_SLOT));
  }

  public static boolean overlap(int range, BitSet cells) {
    int next = cells.nextSetBit(firstOf(range));
    return next >= 0 && next < endOf(range);
  }
}

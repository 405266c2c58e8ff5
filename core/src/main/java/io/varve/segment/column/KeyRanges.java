package io.varve.segment.column;

import io.varve.segment.bytes.Bits;
import io.varve.segment.bytes.Touches;

/**
 * A hash table on the heap, from a key to its rows. Each key lies beside its {@link RowRange}, so
 * that finding one costs one cache miss. Probing is linear, and an empty range marks a free entry.
 */
final class KeyRanges {
  static final KeyRanges NONE = new KeyRanges(0);

  private final int capacity;
  private final long[] entries;

  /** It has room for so many keys. */
  KeyRanges(int keys) {
    capacity = keys + keys / 2 + 1;
    entries = new long[2 * capacity];
  }

  /** The range must not be empty. */
  void put(long key, long range) {
    int at = placeOf(key);
    entries[at] = key;
    entries[at + 1] = range;
  }

  /** An empty range if the key has no rows. */
  long get(long key) {
    return entries[placeOf(key) + 1];
  }

  void touch(long key, Touches touches) {
    int home = 2 * Bits.home(key, capacity);
    touches.add(entries, home, Math.min(home + 3, 2 * capacity - 1));
  }

  private int placeOf(long key) {
    int at = 2 * Bits.home(key, capacity);
    while (entries[at + 1] != RowRange.EMPTY && entries[at] != key) {
      at = at + 2 == entries.length ? 0 : at + 2;
    }
    return at;
  }
}

package io.varve.schema;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The 64 slots into which a table's key divides its rows. A set of slots is a bit mask.
 *
 * <p>Stored metadata records the slots of each segment, so these functions must never change.
 */
public final class Slots {
  public static final int COUNT = Long.SIZE;

  /** Every slot. It does not mean every row: a filter on the key may have values in all of them. */
  public static final long ALL = -1L;

  public static final int OF_NULL = 0;

  private Slots() {}

  /** The slot of a long or a timestamp, of a boolean as 0 or 1, or of a double's bits. */
  public static int of(long key) {
    return (int) (HashCommon.murmurHash3(key) >>> 58);
  }

  public static int of(String key) {
    return of(key.hashCode());
  }

  public static long only(int slot) {
    return 1L << slot;
  }

  public static boolean contains(long slots, int slot) {
    return (slots & only(slot)) != 0;
  }

  /** One of some slots, or none of none. Seeds spread evenly over them. */
  public static long oneOf(long slots, long seed) {
    return Long.expand(only(of(seed) * Long.bitCount(slots) / COUNT), slots);
  }

  /** A slot's group, if neighbouring slots form so many groups, which is a power of two. */
  public static long groupOf(int slot, int groups) {
    int size = COUNT / groups;
    return (ALL >>> (COUNT - size)) << (slot & -size);
  }

  /** All slots of the groups that have any of some slots. */
  public static long wholeGroups(long slots, int groups) {
    long whole = groups == COUNT ? slots : 0;
    for (long left = slots & ~whole; left != 0; left &= ~whole) {
      whole |= groupOf(Long.numberOfTrailingZeros(left), groups);
    }
    return whole;
  }
}

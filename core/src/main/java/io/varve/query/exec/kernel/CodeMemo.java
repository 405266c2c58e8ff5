package io.varve.query.exec.kernel;

import java.util.Arrays;

/**
 * Remembers an int for each code of the dictionaries being read.
 *
 * <p>A scan may meet hundreds of dictionaries and read a few codes of each, so the memo is never
 * sized or cleared for one. It is a direct-mapped cache in which each dictionary claims a fresh
 * range of tags. An entry may be evicted, and is then computed again.
 */
public final class CodeMemo {
  public static final int ABSENT = -1;
  public static final int SIZE = 1 << 15;

  private static final int COLUMN_SPACING = 5_003;

  private long[] tags = {};
  private int[] values = {};
  private long nextTag;

  /**
   * Returns the base to add to a dictionary's codes. None of them is remembered yet. One column's
   * dictionaries all start at the same slot, which therefore stays in the processor's cache.
   */
  public long claim(int column, int codes) {
    if (tags.length == 0) {
      tags = new long[SIZE];
      values = new int[SIZE];
      Arrays.fill(tags, -1);
    }
    long base = nextTag + (column * COLUMN_SPACING & (SIZE - 1));
    nextTag = (base + codes + SIZE) & -SIZE;
    return base;
  }

  long bytes() {
    return (long) tags.length * (Long.BYTES + Integer.BYTES);
  }

  public int get(long tag) {
    int slot = (int) tag & (SIZE - 1);
    return tags[slot] == tag ? values[slot] : ABSENT;
  }

  public void put(long tag, int value) {
    int slot = (int) tag & (SIZE - 1);
    tags[slot] = tag;
    values[slot] = value;
  }
}

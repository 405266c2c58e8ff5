package io.varve.timeline;

import io.varve.schema.Slots;

/** Tells the pushed segments that are as good as a merge's from those that wait for one. */
public final class BulkPushes {
  /** With smaller groups, a push of a few keys could be taken for a part of a large one. */
  public static final int MAX_GROUPS = 16;

  private static final int LEAST_PART_ROWS = 1_024;

  private BulkPushes() {}

  /** Whether a segment is large, or looks like one group of a push that its writer has divided. */
  public static boolean isBulk(long rows, long slots) {
    return rows > Entry.MAX_FRESH_ROWS || (rows >= LEAST_PART_ROWS && fillsAGroup(slots));
  }

  /** Whether some slots are three quarters of one group or more, and nothing else. */
  private static boolean fillsAGroup(long slots) {
    int count = Long.bitCount(slots);
    int size = Math.max(Slots.COUNT / MAX_GROUPS, Integer.highestOneBit(2 * count - 1));
    return size < Slots.COUNT
        && 4 * count >= 3 * size
        && Long.bitCount(Slots.wholeGroups(slots, Slots.COUNT / size)) == size;
  }
}

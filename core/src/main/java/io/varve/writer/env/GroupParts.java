package io.varve.writer.env;

import io.varve.schema.Slots;
import io.varve.timeline.BulkPushes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Divides a large push between groups of slots, so that a store fetches only its own rows. */
final class GroupParts {
  private GroupParts() {}

  /**
   * The numbers of each part's rows, or nothing if the rows should stay together. No part is so
   * thin that a merge would have to take it.
   *
   * @param slots each row's
   */
  static List<int[]> of(byte[] slots, int from, int to, int mostGroups) {
    for (int groups = Math.min(mostGroups, BulkPushes.MAX_GROUPS); groups > 1; groups /= 2) {
      List<int[]> parts = divide(slots, from, to, groups);
      if (parts.stream().allMatch(part -> BulkPushes.isBulk(part.length, slotsOf(part, slots)))) {
        return parts;
      }
    }
    return List.of();
  }

  private static List<int[]> divide(byte[] slots, int from, int to, int groups) {
    List<IntArrayList> parts = Stream.generate(IntArrayList::new).limit(groups).toList();
    for (int row = from; row < to; row++) {
      parts.get(slots[row] * groups / Slots.COUNT).add(row);
    }
    return parts.stream().filter(part -> !part.isEmpty()).map(IntArrayList::toIntArray).toList();
  }

  private static long slotsOf(int[] rows, byte[] slots) {
    long all = 0;
    for (int row : rows) {
      all |= Slots.only(slots[row]);
    }
    return all;
  }
}

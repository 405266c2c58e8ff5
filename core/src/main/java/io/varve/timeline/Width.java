package io.varve.timeline;

import io.varve.schema.ShardRange;
import io.varve.schema.ShardRanges;
import io.varve.schema.Slots;

/**
 * Over how many stores a table is spread. Its slots form groups of neighbours, and each group lies
 * where the placement puts one of them, its <i>anchor</i>. So a table of one group is on as many
 * stores as a shard has copies. It affects speed alone. All three counts are powers of two.
 *
 * @param next the groups that stores are to prepare for. The leader switches once they have.
 * @param stored the most groups that the table's size or a lasting load has called for. Old hours
 *     are divided by these, so that a passing load rewrites none, and a daily one does so once.
 * @param anchor one anchor. The others have the same position in their groups.
 */
public record Width(int groups, int next, int stored, int anchor) {
  /** Each slot lies where the placement puts it. */
  public static final Width FULL = new Width(Slots.COUNT, Slots.COUNT, 1, 0);

  /** The anchors of the groups that have any of some slots. */
  public long anchorsOf(long slots) {
    if (groups == Slots.COUNT) {
      return slots;
    }
    long firsts = Long.divideUnsigned(Slots.ALL, Slots.groupOf(0, groups));
    return Slots.wholeGroups(slots, groups) & (firsts << (anchor % (Slots.COUNT / groups)));
  }

  /** The table's slots that lie where the placement puts some slots. */
  public long slotsAt(long placed) {
    return Slots.wholeGroups(placed & anchorsOf(Slots.ALL), groups);
  }

  /** What a store with this place holds of the table. */
  public ShardRanges shareOf(ShardRanges placed) {
    if (groups == Slots.COUNT) {
      return placed;
    }
    return new ShardRanges(
        placed.ranges().stream()
            .map(range -> new ShardRange(slotsAt(range.slots()), range.stripes()))
            .filter(range -> range.slots() != 0)
            .toList());
  }

  public boolean changing() {
    return next != groups;
  }

  /** The width after the switch. */
  public Width switched() {
    return new Width(next, next, stored, anchor);
  }
}

package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The ranges that a store keeps images of, one for each run of stripes. They may overlap: while a
 * slot is being split or joined, a store serves it both ways.
 */
public record ShardRanges(List<ShardRange> ranges) {
  public static final ShardRanges NONE = new ShardRanges(List.of());

  /** The fewest ranges that make up some shards. */
  public static ShardRanges of(Shards shards) {
    List<ShardRange> ranges = new ArrayList<>();
    divide(shards, Shards.ALL_STRIPES, Slots.ALL, ranges);
    return NONE.plus(new ShardRanges(ranges));
  }

  private static void divide(Shards shards, int stripes, long slots, List<ShardRange> ranges) {
    long inAll = slots & shards.slotsInAll(stripes);
    if (inAll != 0) {
      ranges.add(new ShardRange(inAll, stripes));
    }
    if (ShardRange.lowerHalf(stripes) != 0) {
      divide(shards, ShardRange.lowerHalf(stripes), slots & ~inAll, ranges);
      divide(shards, ShardRange.upperHalf(stripes), slots & ~inAll, ranges);
    }
  }

  public ShardRanges plus(ShardRanges other) {
    Map<Integer, Long> slots = new TreeMap<>();
    for (ShardRanges each : List.of(this, other)) {
      each.ranges.forEach(range -> slots.merge(range.stripes(), range.slots(), (a, b) -> a | b));
    }
    return new ShardRanges(
        slots.entrySet().stream()
            .map(run -> new ShardRange(run.getValue(), run.getKey()))
            .toList());
  }

  public ShardRanges without(ShardRanges other) {
    return new ShardRanges(
        ranges.stream()
            .map(range ->
                new ShardRange(range.slots() & ~other.slotsOf(range.stripes()), range.stripes()))
            .filter(range -> range.slots() != 0)
            .toList());
  }

  public ShardRanges intersect(ShardRanges other) {
    return without(without(other));
  }

  @JsonIgnore
  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** The slots of the range with exactly these stripes. */
  public long slotsOf(int stripes) {
    for (int i = 0; i < ranges.size(); i++) {
      if (ranges.get(i).stripes() == stripes) {
        return ranges.get(i).slots();
      }
    }
    return 0;
  }

  /** Whether one of these has the same stripes, and all its slots. */
  public boolean has(ShardRange range) {
    return (range.slots() & ~slotsOf(range.stripes())) == 0;
  }

  /** The slots of the ranges that lack some stripes. */
  public long splitSlots() {
    long slots = 0;
    for (int i = 0; i < ranges.size(); i++) {
      slots |= ranges.get(i).isWhole() ? 0 : ranges.get(i).slots();
    }
    return slots;
  }

  public Shards shards() {
    return ranges.stream()
        .map(range -> Shards.of(range.slots(), range.stripes()))
        .reduce(Shards.NONE, Shards::plus);
  }
}

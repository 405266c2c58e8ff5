package io.varve.router.freshness;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** All that Kafka had acknowledged in some of a topic's partitions at one time lay below these. */
final class Sighting {
  /** On the router's clock. */
  final long atNanos;

  /** Whose position it was checked against. */
  final long task;

  /** How many the topic had. Any later partition held nothing yet. */
  private final int partitions;

  private final int[] numbers;
  private final long[] ends;

  Sighting(long atNanos, long task, int partitions, Map<Integer, Long> ends) {
    this.atNanos = atNanos;
    this.task = task;
    this.partitions = partitions;
    Map<Integer, Long> sorted = new TreeMap<>(ends);
    numbers = sorted.keySet().stream().mapToInt(Integer::intValue).toArray();
    this.ends = sorted.values().stream().mapToLong(Long::longValue).toArray();
  }

  /** Whether they differ only in their time. */
  boolean repeats(Sighting other) {
    return task == other.task
        && partitions == other.partitions
        && Arrays.equals(ends, other.ends)
        && Arrays.equals(numbers, other.numbers);
  }

  /**
   * Adds the partitions whose ends some offsets have reached. The bit after the last offset stands
   * for all the partitions that have none.
   */
  void addReached(long[] visible, BitSet reached) {
    for (int i = 0; i < numbers.length; i++) {
      if (numbers[i] < visible.length && visible[numbers[i]] >= ends[i]) {
        reached.set(numbers[i]);
      }
    }
    if (partitions <= visible.length) {
      reached.set(partitions, visible.length + 1);
    }
  }

  /** Adds its partitions, and says whether any was new. */
  boolean addsTo(BitSet sighted) {
    int before = sighted.cardinality();
    Arrays.stream(numbers).forEach(sighted::set);
    return sighted.cardinality() > before;
  }
}

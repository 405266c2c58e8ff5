package io.varve.cluster;

import io.varve.base.Interval;
import io.varve.schema.Granularity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/** One value for each bucket of a table, immutable and flat, because every query walks it. */
public final class BucketArray<V> {
  private final long[] starts;
  private final List<V> values;

  private BucketArray(long[] starts, List<V> values) {
    this.starts = starts;
    this.values = values;
  }

  public static <V> BucketArray<V> empty() {
    return new BucketArray<>(new long[0], List.of());
  }

  /** A copy with some buckets' values set, or removed where the change is empty. */
  public BucketArray<V> with(SortedMap<Long, Optional<V>> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    long[] newStarts = new long[starts.length + changes.size()];
    List<V> newValues = new ArrayList<>(newStarts.length);
    int from = 0;
    for (Map.Entry<Long, Optional<V>> change : changes.entrySet()) {
      long start = change.getKey();
      int to = rank(start);
      System.arraycopy(starts, from, newStarts, newValues.size(), to - from);
      newValues.addAll(values.subList(from, to));
      from = to < starts.length && starts[to] == start ? to + 1 : to;
      if (change.getValue().isPresent()) {
        newStarts[newValues.size()] = start;
        newValues.add(change.getValue().get());
      }
    }
    System.arraycopy(starts, from, newStarts, newValues.size(), starts.length - from);
    newValues.addAll(values.subList(from, values.size()));
    return new BucketArray<>(Arrays.copyOf(newStarts, newValues.size()), newValues);
  }

  public List<V> values() {
    return values;
  }

  public Optional<V> at(long start) {
    int index = Arrays.binarySearch(starts, start);
    return index < 0 ? Optional.empty() : Optional.of(values.get(index));
  }

  /** The values of the buckets that overlap an interval, in time order. */
  public List<V> overlapping(Interval interval, Granularity width) {
    if (interval.start() >= interval.end()) {
      return List.of();
    }
    // Near the lowest long the floor wraps round.
    long from = Math.min(interval.start(), width.floor(interval.start()));
    return values.subList(rank(from), rank(interval.end()));
  }

  private int rank(long start) {
    int index = Arrays.binarySearch(starts, start);
    return index < 0 ? -index - 1 : index;
  }
}

package io.varve.timeline;

import io.varve.base.Since;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Tells the Kafka records that are older than an erasure from those that came after it.
 *
 * @param millis when it committed, which decides in topics that its table had not read by then
 * @param offsets by the id of each other topic, how far the table had taken each partition
 */
@Since(6)
public record OlderRecords(long millis, Map<String, List<Long>> offsets) {
  public static final OlderRecords NONE = new OlderRecords(Long.MIN_VALUE, Map.of());

  public OlderRecords {
    offsets = Collections.unmodifiableMap(new TreeMap<>(offsets));
  }

  public boolean include(String topicId, int partition, long offset, long timestamp) {
    List<Long> ends = offsets.get(topicId);
    return ends == null ? timestamp <= millis : offset < endOf(ends, partition);
  }

  /** These and some others. */
  public OlderRecords and(OlderRecords others) {
    Map<String, List<Long>> both = new TreeMap<>(offsets);
    others.offsets.forEach((topicId, ends) -> both.merge(topicId, ends, OlderRecords::furthest));
    return new OlderRecords(Math.max(millis, others.millis), both);
  }

  /**
   * For a partition that has lost its records from an offset on, and gives new ones their places.
   */
  public OlderRecords cutAt(String topicId, int partition, long offset) {
    List<Long> ends = offsets.get(topicId);
    if (ends == null || endOf(ends, partition) <= offset) {
      return this;
    }
    List<Long> lower = new ArrayList<>(ends);
    lower.set(partition, offset);
    Map<String, List<Long>> all = new TreeMap<>(offsets);
    all.put(topicId, List.copyOf(lower));
    return new OlderRecords(millis, all);
  }

  public int partitions() {
    return offsets.values().stream().mapToInt(List::size).sum();
  }

  private static List<Long> furthest(List<Long> one, List<Long> other) {
    return IntStream.range(0, Math.max(one.size(), other.size()))
        .mapToObj(partition -> Math.max(endOf(one, partition), endOf(other, partition)))
        .toList();
  }

  private static long endOf(List<Long> ends, int partition) {
    return partition < ends.size() ? ends.get(partition) : 0;
  }
}

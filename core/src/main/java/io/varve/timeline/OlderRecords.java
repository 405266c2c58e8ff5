package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the Kafka records that are older than an erasure from those that came after it.
 *
 * @param millis when it committed, which decides in topics that its table had not read by then
 * @param offsets by the id of each other topic, how far the table had taken each partition
 * @param unread those of them that it did not wait for, or that no stream was keeping up with, and
 *     when. Further records there go by their times.
 */
@Since(6)
public record OlderRecords(
    long millis,
    Map<String, List<Long>> offsets,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Long> unread) {
  public static final OlderRecords NONE = new OlderRecords(Long.MIN_VALUE, Map.of());

  public OlderRecords {
    offsets = Collections.unmodifiableMap(new TreeMap<>(offsets));
    unread =
        unread == null || unread.isEmpty()
            ? null
            : Collections.unmodifiableMap(new TreeMap<>(unread));
  }

  public OlderRecords(long millis, Map<String, List<Long>> offsets) {
    this(millis, offsets, null);
  }

  public boolean include(String topicId, int partition, long offset, long timestamp) {
    List<Long> ends = offsets.get(topicId);
    if (ends == null) {
      return timestamp <= millis;
    }
    Long until = unread == null ? null : unread.get(topicId);
    return offset < endOf(ends, partition) || (until != null && timestamp <= until);
  }

  /** These and some others. */
  public OlderRecords and(OlderRecords others) {
    Map<String, List<Long>> both = new TreeMap<>(offsets);
    others.offsets.forEach((topicId, ends) -> both.merge(topicId, ends, OlderRecords::furthest));
    Map<String, Long> times = new TreeMap<>(Objects.requireNonNullElse(unread, Map.of()));
    if (others.unread != null) {
      others.unread.forEach((topicId, time) -> times.merge(topicId, time, Math::max));
    }
    return new OlderRecords(Math.max(millis, others.millis), both, times);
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
    return new OlderRecords(millis, all, unread);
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

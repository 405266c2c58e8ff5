package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a unique table's streams stood before an unsealed append, and so where they go back to if
 * that is taken back. It also covers the commits without rows that came before the next append.
 *
 * @param since its first commit. Records that were rejected from then on would be read again.
 */
@Since(5)
public record Rewind(long since, List<Position> positions, List<Counts> counts) {
  /**
   * Where a partition was to be read next, in the parts of a {@code LogPosition}.
   *
   * @param epochStart null if that had no trace
   * @param outranked whether the partition has been reset since, and so never goes back here
   * @param latest its greatest event time until then
   */
  public record Position(
      String topicId,
      int partition,
      long offset,
      int epoch,
      @Nullable Long epochStart,
      int print,
      boolean outranked,
      @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long latest) {
    private Position outrankedIfIn(String topic, Set<Integer> partitions) {
      boolean reset = topicId.equals(topic) && partitions.contains(partition);
      return reset
          ? new Position(topicId, partition, offset, epoch, epochStart, print, true, latest)
          : this;
    }
  }

  /** How many records a stream had skipped. */
  public record Counts(String stream, long rejected, long filtered) {}

  /** Covers a later commit too. Whatever both have changed goes back to before the earlier. */
  public Rewind and(Rewind later) {
    return new Rewind(
        Math.min(since, later.since),
        firstOfEach(
            positions,
            later.positions,
            each -> each.outranked ? each : List.of(each.topicId, each.partition)),
        firstOfEach(counts, later.counts, Counts::stream));
  }

  private static <T> List<T> firstOfEach(List<T> earlier, List<T> later, Function<T, ?> key) {
    Map<Object, T> first = new LinkedHashMap<>();
    Stream.concat(earlier.stream(), later.stream())
        .forEach(each -> first.putIfAbsent(key.apply(each), each));
    return List.copyOf(first.values());
  }

  public Rewind afterResetOf(String topicId, Set<Integer> partitions) {
    return new Rewind(
        since,
        positions.stream().map(each -> each.outrankedIfIn(topicId, partitions)).toList(),
        counts);
  }

  public Rewind withoutCountsOf(String stream) {
    return new Rewind(
        since, positions, counts.stream().filter(each -> !each.stream.equals(stream)).toList());
  }
}

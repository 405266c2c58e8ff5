package io.varve.writer.kafka;

import io.varve.timeline.command.ReadSpan;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;

/** The {@link ReadSpan} of each of a task's partitions. They outlive its connections. */
final class ReadSpans {
  private final Map<Integer, ReadSpan> spans = new ConcurrentHashMap<>();

  /** Takes over what earlier tasks have read. */
  void recall(Map<Integer, ReadSpan> earlier) {
    earlier.forEach(spans::putIfAbsent);
  }

  Map<Integer, ReadSpan> all() {
    return Map.copyOf(spans);
  }

  /** A span has no holes, so one that does not reach these offsets is given up. */
  void add(int partition, ReadSpan read) {
    spans.merge(
        partition,
        read,
        (old, _) ->
            old.from() <= read.from() && read.from() <= old.to()
                ? new ReadSpan(
                    old.from(), read.to(), Math.max(old.latestMillis(), read.latestMillis()))
                : read);
  }

  /**
   * An offset before a position whose record is not the one that was read there.
   *
   * @param search gives the log's first offset with at least some time, or a negative number
   */
  OptionalLong findStranger(int partition, long position, LongUnaryOperator search) {
    ReadSpan span = spans.get(partition);
    if (span == null || span.latestMillis() == Long.MAX_VALUE) {
      return OptionalLong.empty();
    }
    long found = search.applyAsLong(span.latestMillis() + 1);
    return span.from() <= found && found < Math.min(span.to(), position)
        ? OptionalLong.of(found)
        : OptionalLong.empty();
  }
}

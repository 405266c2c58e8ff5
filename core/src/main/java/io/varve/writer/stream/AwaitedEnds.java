package io.varve.writer.stream;

import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The cuts whose ends are being found. A task cannot tell yet on which side a row of their hours
 * lies, so it leaves that unread for a while.
 */
final class AwaitedEnds {
  private static final Duration LONGEST = Duration.ofMillis(BackfillCut.PAUSE_MILLIS);

  private record Pause(Interval hours, long untilNanos) {}

  private Map<Long, Pause> byArrival = Map.of();

  void hear(TableView table, @Nullable StreamView stream, long nanos) {
    String topicId = stream == null ? null : stream.topicId();
    Map<Long, Pause> awaited = new HashMap<>();
    for (Arrival each : table.arrivals()) {
      if (topicId != null && each.awaitsEnds(topicId)) {
        var pause = new Pause(each.interval(), nanos + LONGEST.toNanos());
        awaited.put(each.id(), byArrival.getOrDefault(each.id(), pause));
      }
    }
    byArrival = awaited;
  }

  boolean holdBack(long[] buckets, long nanos) {
    return byArrival.values().stream()
        .anyMatch(pause ->
            nanos - pause.untilNanos() < 0
                && LongStream.of(buckets).anyMatch(pause.hours()::contains));
  }
}

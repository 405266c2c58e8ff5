package io.varve.bench.check;

import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Layout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The events whose sums are carried from one round of checks to the next: the live ones below
 * {@link #limit} with a time from {@link #since} on. Few windows start among those, and no backfill
 * has touched them. The other events below the limit are <i>loose</i>, and each round makes them
 * again.
 */
final class Bulk {
  static final int EVENTS_PER_PIECE = 1 << 21;

  /** What the bulk has in one hour. */
  record Hour(long start, long count, long ids, long measure) {}

  /** A range of indexes. Bit n says whether the nth of them is loose. */
  record Piece(int from, int to, BitSet loose, List<Hour> hours) {}

  final long since;

  private final Events events;
  private final List<Piece> pieces = new ArrayList<>();
  private int limit;

  /** Starts empty. */
  Bulk(Events events, List<Backfill> backfills) {
    this.events = events;
    Layout layout = events.layout();
    long onTime = layout.clock(0) - events.workload().lateness().onTime().toMillis();
    long afterHistory = layout.filledMinutes() > 0 ? layout.clock(0) + 1 : layout.currentHour();
    since =
        backfills.stream()
            .mapToLong(backfill -> backfill.hours().end())
            .reduce(Math.max(onTime, afterHistory), Math::max);
    limit = layout.historyRows();
  }

  boolean isUntouchedBy(List<Backfill> backfills) {
    return backfills.stream().allMatch(backfill -> backfill.hours().end() <= since);
  }

  int limit() {
    return limit;
  }

  /** No event below this index has a later time. */
  long latestBelow(int index) {
    return events.layout().clock(events.layout().dueAt(index));
  }

  /** From the first live event up to the limit. */
  List<Piece> pieces() {
    return pieces;
  }

  void extendTo(int higher) {
    int from = limit;
    pieces.addAll(
        IntStream.range(0, Math.ceilDiv(higher - from, EVENTS_PER_PIECE))
            .parallel()
            .map(nth -> from + nth * EVENTS_PER_PIECE)
            .mapToObj(start -> piece(start, start + Math.min(EVENTS_PER_PIECE, higher - start)))
            .toList());
    limit = higher;
  }

  private Piece piece(int from, int to) {
    long first = Grain.HOUR.floor(since);
    int hours = (int) Math.max(0, (latestBelow(to) - first) / Layout.HOUR + 1);
    long[] counts = new long[hours];
    long[] ids = new long[hours];
    long[] measures = new long[hours];
    BitSet loose = new BitSet(to - from);
    for (int index = from; index < to; index++) {
      long time = events.time(index);
      if (time < since) {
        loose.set(index - from);
      } else {
        int hour = (int) ((time - first) / Layout.HOUR);
        counts[hour]++;
        ids[hour] += events.id(index);
        measures[hour] += events.measure(index);
      }
    }
    return new Piece(
        from,
        to,
        loose,
        IntStream.range(0, hours)
            .filter(hour -> counts[hour] > 0)
            .mapToObj(hour ->
                new Hour(first + hour * Layout.HOUR, counts[hour], ids[hour], measures[hour]))
            .toList());
  }
}

package io.varve.writer.stream;

import io.varve.base.Clock;
import io.varve.cluster.api.WriterApi.TaskProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/**
 * Tells whether records may have waited in a task's source for so long that answers must say so.
 */
final class LagWatch {
  /** A commit and a router's feed may take the rest of 5 s. */
  static final Duration LIMIT = Duration.ofSeconds(2);

  /** A source answers sooner than this, even if it has no record. */
  private static final Duration LONGEST_FETCH = Duration.ofSeconds(5);

  private record Ends(Map<Integer, Long> offsets, long heardAtNanos) {
    boolean areReachedBy(Map<Integer, Long> read) {
      return offsets.entrySet().stream()
          .allMatch(end -> read.getOrDefault(end.getKey(), 0L) >= end.getValue());
    }
  }

  private final Clock clock;
  private final Deque<Ends> unreached = new ArrayDeque<>();
  private long heardAtNanos;

  /** When the task lags, unless it reaches a later end first. */
  private long dueAtNanos;

  /**
   * How many ends it must yet reach in time. That takes two, since the first after a pause may be
   * from a fetch that was answered before it.
   */
  private int endsOwed;

  LagWatch(Clock clock, boolean lagging) {
    this.clock = clock;
    heardAtNanos = clock.nanos();
    dueAtNanos = heardAtNanos + LIMIT.toNanos();
    endsOwed = lagging ? 1 : 0;
  }

  /** At the end of its log, a source answers as soon as it has a record. */
  void asks() {
    noteLateness();
    if (unreached.isEmpty()) {
      dueAtNanos = clock.nanos() + LONGEST_FETCH.toNanos();
    }
  }

  /** Notes that the source has just told where its partitions end. */
  void hears() {
    noteLateness();
    heardAtNanos = clock.nanos();
    if (unreached.isEmpty()) {
      dueAtNanos = heardAtNanos + LIMIT.toNanos();
    }
  }

  void hasCome(TaskProgress progress) {
    noteLateness();
    if (unreached.isEmpty() || unreached.getLast().heardAtNanos != heardAtNanos) {
      unreached.add(new Ends(progress.ends(), heardAtNanos));
    }
    while (!unreached.isEmpty()) {
      long due = unreached.getFirst().heardAtNanos + LIMIT.toNanos();
      boolean inTime = due - clock.nanos() > 0;
      if (unreached.getFirst().areReachedBy(progress.read())) {
        dueAtNanos = due;
        endsOwed = Math.max(0, endsOwed - 1);
        noteLateness();
      } else if (inTime || unreached.size() == 1) {
        return;
      }
      unreached.removeFirst();
    }
  }

  private void noteLateness() {
    if (clock.nanos() - dueAtNanos >= 0) {
      endsOwed = 2;
    }
  }

  boolean lags() {
    noteLateness();
    return endsOwed > 0;
  }

  /** How long {@link #lags} cannot turn true, if nothing else happens. */
  Duration patience() {
    long left = dueAtNanos - clock.nanos();
    return left > 0 && left < LIMIT.toNanos() ? Duration.ofNanos(left) : LIMIT;
  }
}

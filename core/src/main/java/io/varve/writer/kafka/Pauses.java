package io.varve.writer.kafka;

import io.varve.base.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * The pauses that brokers ask of a client that has used up a quota. A broker reads no request
 * during one, so that time counts towards no timeout.
 */
final class Pauses {
  /** A client that has gone this long without a pause has some quota to spare. */
  private static final Duration LATELY = Duration.ofSeconds(1);

  private static final Duration RATIONED_PERIOD = Duration.ofSeconds(10);

  /** A recurring request that brings no records. */
  final class Chore {
    private long doneAtNanos = Clock.SYSTEM.nanos();
    private long fetchesBefore = fetches;

    /**
     * Says whether to do it now. A quota on requests would otherwise be spent on chores alone, so
     * amid pauses it is seldom done, and never twice without a fetch.
     */
    boolean claim(Duration period) {
      boolean due =
          areRecent() ? hasWaited(RATIONED_PERIOD) && fetches > fetchesBefore : hasWaited(period);
      if (due) {
        doneAtNanos = Clock.SYSTEM.nanos();
        fetchesBefore = fetches;
      }
      return due;
    }

    private boolean hasWaited(Duration time) {
      return Clock.SYSTEM.nanos() - doneAtNanos >= time.toNanos();
    }
  }

  /** When each broker's latest pause ends. */
  private final Map<String, Long> endNanos = new HashMap<>();

  private long untoldNanos;
  private long fetches;

  /** Notes that a broker's pause has this much longer to run. */
  void hear(String broker, Duration left) {
    long now = Clock.SYSTEM.nanos();
    long more = left.toNanos() - Math.max(0, endNanos.getOrDefault(broker, now) - now);
    if (more > 0) {
      endNanos.put(broker, now + left.toNanos());
      untoldNanos += more;
    }
  }

  /** The length of the pauses that were asked for since the last call. */
  Duration takeTotal() {
    Duration total = Duration.ofNanos(untoldNanos);
    untoldNanos = 0;
    return total;
  }

  void countFetch() {
    fetches++;
  }

  /** For how long a broker has been free to answer since some time. Negative during a pause. */
  Duration waitedFor(String broker, long sinceNanos) {
    long now = Clock.SYSTEM.nanos();
    return Duration.ofNanos(
        Math.min(now - sinceNanos, now - endNanos.getOrDefault(broker, sinceNanos)));
  }

  boolean isPaused(String broker) {
    return waitedFor(broker, Clock.SYSTEM.nanos()).isNegative();
  }

  boolean anyIsPaused() {
    return endNanos.keySet().stream().anyMatch(this::isPaused);
  }

  boolean areRecent() {
    long now = Clock.SYSTEM.nanos();
    return endNanos.values().stream().anyMatch(end -> now - end < LATELY.toNanos());
  }

  /** At most that wait, but none that outlasts a pause. */
  Duration shorten(Duration wait) {
    long now = Clock.SYSTEM.nanos();
    return endNanos.values().stream()
        .map(end -> Duration.ofNanos(end - now))
        .filter(Duration::isPositive)
        .map(left -> left.plusMillis(1))
        .reduce(wait, BinaryOperator.minBy(Duration::compareTo));
  }
}

package io.varve.store.cache;

import io.varve.base.Clock;
import io.varve.segment.bytes.Presence;
import java.time.Duration;

/**
 * Measures the pages that queries keep reading, whether or not the cache has room for them. Those
 * are the ones that were read more than once in a period.
 */
final class WorkingSet {
  static final Duration PERIOD = Duration.ofMinutes(10);
  private static final Duration COUNT_EVERY = Duration.ofSeconds(20);

  private final Holds holds;
  private final Clock clock;
  private long countedAtNanos;
  private long periodFromNanos;
  private long lastPeriodsBytes;
  private volatile long bytes;

  WorkingSet(Holds holds, Clock clock) {
    this.holds = holds;
    this.clock = clock;
    countedAtNanos = clock.nanos();
    periodFromNanos = countedAtNanos;
  }

  /** Of the last whole period, or of this one if that is already more. */
  long bytes() {
    return bytes;
  }

  /** Counts, if that is due. For one thread at a time. */
  void tend() {
    long now = clock.nanos();
    if (now - countedAtNanos < COUNT_EVERY.toNanos()) {
      return;
    }
    countedAtNanos = now;
    boolean ends = now - periodFromNanos >= PERIOD.toNanos();
    long counted = 0;
    for (CachedSegment entry : holds.all()) {
      counted +=
          Math.min(entry.file.length(), (long) entry.rereadPages(ends) * Presence.PAGE_BYTES);
    }
    if (ends) {
      periodFromNanos = now;
      lastPeriodsBytes = counted;
    }
    bytes = Math.max(lastPeriodsBytes, counted);
  }
}

package io.varve.writer.stream;

import io.varve.base.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The time by which a task finds a record too old. Skipping one can't be undone, so it takes two
 * clocks to agree: this machine's, and metadata's, counted on from when it was last heard.
 */
final class RetentionClock {
  private final Clock clock;
  private long heardMillis;
  private long heardAtNanos;

  RetentionClock(Clock clock) {
    this.clock = clock;
    heardAtNanos = clock.nanos();
  }

  void hear(long retentionMillis) {
    heardMillis = retentionMillis;
    heardAtNanos = clock.nanos();
  }

  long millis() {
    return Math.min(clock.wallMillis(), metadataMillis());
  }

  /** The time by which it finds a record too far ahead, which also takes both. */
  long laterMillis() {
    return Math.max(clock.wallMillis(), metadataMillis());
  }

  private long metadataMillis() {
    return heardMillis + TimeUnit.NANOSECONDS.toMillis(clock.nanos() - heardAtNanos);
  }
}

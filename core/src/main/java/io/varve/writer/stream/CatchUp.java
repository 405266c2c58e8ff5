package io.varve.writer.stream;

import io.varve.base.Clock;
import java.time.Duration;

/** Tells a task that keeps up with its source from one that races through a backlog. */
final class CatchUp {
  /** How many records a task may read for each that its source gains. */
  private static final double SPEED = 1.5;

  /** Only by reading does a task learn what its source has gained. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** What the source gained while a task stood still for this long is a backlog too. */
  private static final Duration STALL = Duration.ofSeconds(4);

  /** A fetch that was sent before the stall does not show that gain yet. */
  private static final int READS_AFTER_STALL = 3;

  private final Clock clock;
  private long readAtNanos;
  private int readsWithoutGain;
  private double allowance;

  CatchUp(Clock clock) {
    this.clock = clock;
    readAtNanos = clock.nanos();
  }

  /** Notes that the task has read some records, and how many it now lags by, and did before. */
  void read(long records, long lag, long lagBefore) {
    boolean stalled = clock.nanos() - readAtNanos > STALL.toNanos();
    readAtNanos = clock.nanos();
    readsWithoutGain = stalled ? READS_AFTER_STALL : Math.max(0, readsWithoutGain - 1);
    long gained = readsWithoutGain > 0 ? 0 : records + lag - lagBefore;
    allowance = lag == 0 ? 0 : Math.max(0, allowance) + gained * SPEED - records;
  }

  boolean rushing() {
    return allowance < 0 && clock.nanos() - readAtNanos < MAX_WAIT.toNanos();
  }
}

package io.varve.writer.stream;

import io.varve.base.Clock;
import java.time.Duration;

/** Tells a task that keeps up with its source from one that races through a backlog. */
final class CatchUp {
  /** How the task would be reading, if it took another chunk now. */
  enum Rush {
    /** At about the pace of its source. */
    NONE,
    /** Faster, but not much faster than it has lately. */
    GRADUAL,
    SUDDEN
  }

  /** How many records a task may read for each that its source gains. */
  private static final double SPEED = 1.5;

  /** Only by reading does a task learn what its source has gained. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** What the source gained while a task stood still for this long is a backlog too. */
  private static final Duration STALL = Duration.ofSeconds(4);

  /** A fetch that was sent before the stall does not show that gain yet. */
  private static final int READS_AFTER_STALL = 3;

  /** So many records may always be read at once, as the last few seconds' are after a takeover. */
  private static final double SMALL_BACKLOG = 20_000;

  /** The records a second with which a gradual rush begins. */
  private static final double FIRST_RUSH = 4_000;

  /** It doubles in this time, which is about how long rows burden a store until they are merged. */
  private static final double DOUBLING_SECONDS = 4;

  private final Clock clock;
  private long readAtNanos;
  private int readsWithoutGain;
  private double allowance;

  /** What a gradual rush may read beyond the allowance, each second and just now. */
  private double rushRate = FIRST_RUSH;

  private double rushCredit = SMALL_BACKLOG;

  CatchUp(Clock clock) {
    this.clock = clock;
    readAtNanos = clock.nanos();
  }

  /** Notes that the task has read some records, and how many it now lags by, and did before. */
  void read(long records, long lag, long lagBefore) {
    boolean stalled = clock.nanos() - readAtNanos > STALL.toNanos();
    double seconds = secondsSinceRead();
    readAtNanos = clock.nanos();
    readsWithoutGain = stalled ? READS_AFTER_STALL : Math.max(0, readsWithoutGain - 1);
    long gained = readsWithoutGain > 0 ? 0 : records + lag - lagBefore;
    allowance = lag == 0 ? 0 : Math.max(0, allowance) + gained * SPEED - records;
    rushCredit += rushRate * seconds;
    // It gathers speed only while nothing else holds it back, and loses it quickly otherwise.
    double doublings = rushCredit < SMALL_BACKLOG ? seconds / DOUBLING_SECONDS : -seconds;
    rushRate = Math.max(FIRST_RUSH, rushRate * Math.pow(2, doublings));
    rushCredit = Math.clamp(rushCredit, 0, SMALL_BACKLOG) + Math.min(0, allowance);
  }

  Rush rushing() {
    if (allowance >= 0 || clock.nanos() - readAtNanos >= MAX_WAIT.toNanos()) {
      return Rush.NONE;
    }
    return rushCredit + rushRate * secondsSinceRead() >= 0 ? Rush.GRADUAL : Rush.SUDDEN;
  }

  private double secondsSinceRead() {
    return (double) (clock.nanos() - readAtNanos) / 1e9;
  }
}

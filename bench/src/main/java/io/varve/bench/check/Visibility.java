package io.varve.bench.check;

import java.util.concurrent.TimeUnit;

/**
 * The delay from an event's acknowledgement until queries count it. Each probe answer shows, for
 * each recent probe row, whether it was visible at its age then. The share of rows that are missing
 * at an age is the share of delays longer than that, however seldom the probes are asked for.
 */
public final class Visibility {
  private static final long STEP = TimeUnit.MILLISECONDS.toNanos(10);

  /** Ages up to this are tallied; a row missing for longer shows in {@link #maxMillis}. */
  static final long HORIZON = TimeUnit.SECONDS.toNanos(60);

  private final long[] seen = new long[(int) (HORIZON / STEP)];
  private final long[] missing = new long[seen.length];
  private long longest;

  /** Tallies a row that an answer could have held, acknowledged at {@code acknowledged}. */
  void observe(Receipt receipt, long acknowledged, boolean visible) {
    long age = receipt.done() - acknowledged;
    if (acknowledged <= receipt.done() && age < HORIZON) {
      seen[(int) (age / STEP)]++;
      missing[(int) (age / STEP)] += visible ? 0 : 1;
    }
    if (!visible && acknowledged < receipt.sent()) {
      longest = Math.max(longest, receipt.sent() - acknowledged);
    }
  }

  /** The age, rounded up to 10 ms, from which at least this share of rows was always visible. */
  public double percentileMillis(double percentile) {
    int step = seen.length;
    while (step > 0 && missing[step - 1] <= seen[step - 1] * (1 - percentile / 100)) {
      step--;
    }
    return step * STEP / 1e6;
  }

  /** The greatest age at which a row was missing from an answer that was asked for then. */
  public double maxMillis() {
    return longest / 1e6;
  }
}

package io.varve.bench.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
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

  /**
   * What one probe answer showed, in little memory.
   *
   * @param tallies for each age that has rows, their number, the age's step and whether they were
   *     missing, as the digits of one number
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Sighting(long due, long longest, int[] tallies) {}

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

  /** All that it has observed, which must be of one answer. */
  Sighting asSighting(long due) {
    IntArrayList tallies = new IntArrayList();
    for (int step = 0; step < seen.length; step++) {
      if (seen[step] > missing[step]) {
        tallies.add(Math.toIntExact(((seen[step] - missing[step]) * seen.length + step) * 2));
      }
      if (missing[step] > 0) {
        tallies.add(Math.toIntExact((missing[step] * seen.length + step) * 2 + 1));
      }
    }
    return new Sighting(due, longest, tallies.toIntArray());
  }

  void add(Sighting sighting) {
    for (int tally : sighting.tallies()) {
      int step = tally / 2 % seen.length;
      int rows = tally / 2 / seen.length;
      seen[step] += rows;
      missing[step] += tally % 2 == 1 ? rows : 0;
    }
    longest = Math.max(longest, sighting.longest());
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

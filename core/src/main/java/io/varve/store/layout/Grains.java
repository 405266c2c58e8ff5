package io.varve.store.layout;

import io.varve.base.Interval;
import io.varve.query.plan.TimeBuckets;
import java.util.List;

/** The widths of time, in milliseconds, at which rollups are derived. */
final class Grains {
  static final long EXACT = 1;
  static final long SECOND = 1_000;
  static final long TEN_SECONDS = 10_000;
  static final long MINUTE = 60_000;
  static final long HOUR = 3_600_000;

  /** Each divides the next. */
  private static final long[] LADDER = {
    EXACT, 100, SECOND, TEN_SECONDS, MINUTE, 5 * MINUTE, 15 * MINUTE, 30 * MINUTE, HOUR, 24 * HOUR
  };

  private static final int STEP = 4;

  private Grains() {}

  /** The widest grain up to a bucket's that has a boundary at every multiple of a time. */
  static long fitting(long time, long bucket) {
    int step = LADDER.length - 1;
    while (LADDER[step] > bucket || time % LADDER[step] != 0) {
      step--;
    }
    return LADDER[step];
  }

  /** The next grain worth having above one. A bucket's own is never passed over. */
  static long above(long grain, long bucket) {
    for (long next : LADDER) {
      if (grain < bucket && next >= Math.min(STEP * grain, bucket)) {
        return next;
      }
    }
    return STEP * grain;
  }

  /** A time of which the floors' boundaries near a window's ends are multiples, or 0 for none. */
  static long alignment(List<TimeBuckets> floors, Interval window) {
    long common = 0;
    for (int i = 0; i < floors.size(); i++) {
      TimeBuckets.Run first = floors.get(i).runOf(window.start());
      common = gcd(gcd(gcd(common, first.start()), first.end()), floors.get(i).floor(window.end()));
    }
    return common;
  }

  private static long gcd(long a, long b) {
    return b == 0 ? Math.abs(a) : gcd(b, a % b);
  }
}

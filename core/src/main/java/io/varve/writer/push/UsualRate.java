package io.varve.writer.push;

/**
 * The share of the stores that a table's pushes keep while queries wait for them: half as much
 * again as they have usually had. So no query can stop pushes, and no flood of them can starve
 * queries.
 */
final class UsualRate {
  private static final double SPEED = 1.5;

  /** The rate is an average over about this long, and a third of it can be saved up. */
  private static final double USUAL_SECONDS = 30;

  private double bytesASecond;
  private double allowance;
  private long atNanos;

  UsualRate(long nowNanos) {
    atNanos = nowNanos;
  }

  /** At least one batch a second is. */
  boolean allowsBatch(long nowNanos) {
    double seconds = (double) (nowNanos - atNanos) / 1e9;
    atNanos = nowNanos;
    allowance += SPEED * bytesASecond * seconds;
    bytesASecond *= Math.exp(-seconds / USUAL_SECONDS);
    allowance = Math.min(allowance, bytesASecond * USUAL_SECONDS / 3);
    return allowance >= 0;
  }

  void take(long bytes) {
    bytesASecond += (double) bytes / USUAL_SECONDS;
    allowance = Math.max(allowance - (double) bytes, -bytesASecond);
  }
}

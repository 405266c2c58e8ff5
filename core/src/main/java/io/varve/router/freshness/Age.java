package io.varve.router.freshness;

/**
 * How old an answer is.
 *
 * @param millis it has everything that was acknowledged this long before its query arrived
 * @param lagging whether it is live, and older than one of its streams allows
 */
public record Age(long millis, boolean lagging) {
  private static final long NOT_KNOWN = Long.MAX_VALUE;

  public static final Age UNKNOWN = unknown(false);

  static Age unknown(boolean lagging) {
    return new Age(NOT_KNOWN, lagging);
  }

  static Age of(long watermarkNanos, long askedAtNanos, boolean lagging) {
    return watermarkNanos == Watermark.NEVER
        ? unknown(lagging)
        : new Age(Drift.mostMillisIn(Math.max(0, askedAtNanos - watermarkNanos)), lagging);
  }

  public boolean known() {
    return millis != NOT_KNOWN;
  }

  /** That of an answer which is made of two. */
  public Age and(Age other) {
    return new Age(Math.max(millis, other.millis), lagging || other.lagging);
  }

  /** As the header {@code X-Varve-Age} has it. */
  public String spelled() {
    return known() ? Long.toString(millis) : "unknown";
  }
}

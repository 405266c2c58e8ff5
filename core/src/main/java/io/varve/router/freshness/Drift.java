package io.varve.router.freshness;

/** No clock runs more than 2% slower than another. Their calendars do not matter. */
final class Drift {
  private static final long PARTS = 50;
  private static final long NANOS_IN_MILLI = 1_000_000;

  private Drift() {}

  /** The most that another clock can have counted. */
  static long mostNanosIn(long nanos) {
    return nanos + Math.ceilDiv(nanos, PARTS);
  }

  static long mostMillisIn(long nanos) {
    return Math.ceilDiv(mostNanosIn(nanos), NANOS_IN_MILLI);
  }

  /** The longest time for which {@link #mostMillisIn} gives no more than this. */
  static long nanosWithin(long millis) {
    return millis * NANOS_IN_MILLI * PARTS / (PARTS + 1);
  }
}

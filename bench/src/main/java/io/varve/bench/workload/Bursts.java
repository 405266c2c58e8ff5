package io.varve.bench.workload;

/**
 * Regular stretches in which events come faster. Times are nanoseconds since the first live event.
 *
 * @param factor how many times the usual rate a burst has
 */
public record Bursts(long first, long length, long period, int count, int factor) {
  public static final Bursts NONE = new Bursts(Long.MAX_VALUE, 0, 1, 0, 1);

  /** When the nth starts. */
  public long start(int n) {
    return first + n * period;
  }

  /** How long the usual rate would take to send the events that are due by this time. */
  long toSteady(long time) {
    if (time <= first) {
      return time;
    }
    long whole = Math.min(count, (time - first) / period);
    long part = whole < count ? Math.min(length, time - first - whole * period) : 0;
    return time + (factor - 1) * (whole * length + part);
  }

  /** The inverse of {@link #toSteady}. */
  long fromSteady(long steady) {
    if (steady <= first) {
      return steady;
    }
    long steadyPeriod = period + (factor - 1) * length;
    long whole = Math.min(count, (steady - first) / steadyPeriod);
    long rest = steady - first - whole * steadyPeriod;
    long within = whole < count ? Math.max(rest / factor, rest - (factor - 1) * length) : rest;
    return first + whole * period + within;
  }
}

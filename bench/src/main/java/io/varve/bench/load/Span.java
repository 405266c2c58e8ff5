package io.varve.bench.load;

/** A stretch of a run, in nanoseconds of its {@link RunClock}. */
public record Span(long start, long end) {
  public boolean contains(long time) {
    return start <= time && time < end;
  }

  public long nanos() {
    return end - start;
  }

  public double seconds() {
    return nanos() / 1e9;
  }
}

package io.varve.schema;

import io.varve.base.Interval;

/** A fixed width of time, aligned to the epoch in UTC. */
public enum Granularity {
  SECOND(1_000),
  MINUTE(60_000),
  FIVE_MINUTE(300_000),
  FIFTEEN_MINUTE(900_000),
  THIRTY_MINUTE(1_800_000),
  HOUR(3_600_000),
  DAY(86_400_000);

  private final long millis;

  Granularity(long millis) {
    this.millis = millis;
  }

  public long millis() {
    return millis;
  }

  public long floor(long time) {
    return time - Math.floorMod(time, millis);
  }

  public Interval bucketOf(long time) {
    return new Interval(floor(time), floor(time) + millis);
  }
}

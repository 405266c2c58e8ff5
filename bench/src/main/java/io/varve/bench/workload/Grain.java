package io.varve.bench.workload;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/** A time bucket, worked out here with the JDK alone so that it shares no bug with the product. */
public enum Grain {
  MINUTE("PT1M", 60_000L),
  FIVE_MINUTES("PT5M", 300_000L),
  HOUR("PT1H", 3_600_000L),
  /** The only grain that follows a time zone. */
  DAY("P1D", 86_400_000L);

  private final String period;
  private final long millis;

  Grain(String period, long millis) {
    this.period = period;
    this.millis = millis;
  }

  public String period() {
    return period;
  }

  public long millis() {
    return millis;
  }

  /** The start of the UTC bucket that holds {@code time}. */
  public long floor(long time) {
    return time - Math.floorMod(time, millis);
  }

  public long floor(long time, ZoneId zone) {
    return this == DAY ? startOfDay(time, zone, 0) : floor(time);
  }

  /** The start of the bucket after the one that holds {@code time}. */
  public long next(long time, ZoneId zone) {
    return this == DAY ? startOfDay(time, zone, 1) : floor(time) + millis;
  }

  private static long startOfDay(long time, ZoneId zone, int daysLater) {
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(time), zone).plusDays(daysLater);
    return day.atStartOfDay(zone).toEpochSecond() * 1000;
  }
}

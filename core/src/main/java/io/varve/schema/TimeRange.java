package io.varve.schema;

import io.varve.base.Interval;
import java.time.Instant;

/** The times that a table may store. */
public record TimeRange(Interval interval, String years) {
  /** Wide enough for any real event, and too narrow for a time in a finer unit than declared. */
  public static final TimeRange OF_ROWS =
      between("1900-01-01T00:00:00Z", "2200-01-01T00:00:00Z", "the years 1900 to 2199");

  /**
   * With a day to spare at each end, for offsets. A recent time in a finer unit is still outside.
   */
  public static final TimeRange OF_COLUMNS =
      between("0000-12-31T00:00:00Z", "+10000-01-02T00:00:00Z", "the years 1 to 9999");

  private static TimeRange between(String start, String end, String years) {
    return new TimeRange(
        new Interval(Instant.parse(start).toEpochMilli(), Instant.parse(end).toEpochMilli()),
        years);
  }
}

package io.varve.input;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import java.time.Duration;
import java.time.Instant;

/**
 * The event times that a reader accepts.
 *
 * @param complaint finishes the sentence that starts with a time outside the interval
 * @param checksUnit whether to refuse a number that looks like a recent time in a coarser unit
 * @param replaces whether the rows take the place of the interval's own
 */
public record TimeWindow(
    Interval interval, String complaint, boolean checksUnit, boolean replaces) {
  public static final TimeWindow ANY =
      new TimeWindow(Interval.ALL, "is out of range", false, false);

  private TimeWindow(Interval interval, String complaint) {
    this(interval, complaint, true, false);
  }

  /** For times that people or their programs spell. */
  public TimeWindow checkingUnit() {
    return new TimeWindow(interval, complaint, true, replaces);
  }

  /** For times that are known to be milliseconds. */
  TimeWindow trustingUnit() {
    return new TimeWindow(interval, complaint, false, replaces);
  }

  /** For appends: anything that is not behind the table's retention horizon. */
  public static TimeWindow retained(TableSchema schema, long nowMillis) {
    Duration retention = schema.retention();
    if (retention == null) {
      return ANY.checkingUnit();
    }
    long horizon = nowMillis - retention.toMillis();
    return new TimeWindow(
        new Interval(horizon, Long.MAX_VALUE),
        "is behind the table's retention horizon, " + Instant.ofEpochMilli(horizon));
  }

  /** For a replace's rows. */
  public static TimeWindow replacing(Interval interval) {
    return new TimeWindow(
        interval, "is outside the interval being replaced, " + interval, true, true);
  }
}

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
 */
public record TimeWindow(Interval interval, String complaint, boolean checksUnit) {
  public static final TimeWindow ANY = new TimeWindow(Interval.ALL, "is out of range");

  private TimeWindow(Interval interval, String complaint) {
    this(interval, complaint, false);
  }

  /** For a file that a person is loading, and can fix. A stream would lose a refused row. */
  public TimeWindow checkingUnit() {
    return new TimeWindow(interval, complaint, true);
  }

  /** For appends: anything that is not behind the table's retention horizon. */
  public static TimeWindow retained(TableSchema schema, long nowMillis) {
    Duration retention = schema.retention();
    if (retention == null) {
      return ANY;
    }
    long horizon = nowMillis - retention.toMillis();
    return new TimeWindow(
        new Interval(horizon, Long.MAX_VALUE),
        "is behind the table's retention horizon, " + Instant.ofEpochMilli(horizon));
  }

  /** For a replace's rows. */
  public static TimeWindow replacing(Interval interval) {
    return new TimeWindow(interval, "is outside the interval being replaced, " + interval);
  }
}

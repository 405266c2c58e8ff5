package io.varve.input;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import java.time.Duration;
import java.time.Instant;

/**
 * The event times that a reader accepts.
 *
 * @param complaint finishes the sentence that starts with a time outside the interval
 */
public record TimeWindow(Interval interval, String complaint) {
  public static final TimeWindow ANY = new TimeWindow(Interval.ALL, "is out of range");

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

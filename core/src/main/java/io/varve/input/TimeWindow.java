package io.varve.input;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/**
 * The event times that a reader accepts.
 *
 * @param complaint finishes the sentence that starts with a time before the interval
 * @param lateComplaint the same for a time after it
 * @param checksUnit whether to refuse a number that looks like a recent time in a coarser unit
 * @param replaces whether the rows take the place of the interval's own
 */
public record TimeWindow(
    Interval interval,
    String complaint,
    String lateComplaint,
    boolean checksUnit,
    boolean replaces) {
  public static final TimeWindow ANY =
      new TimeWindow(Interval.ALL, "is out of range", "is out of range", false, false);

  private TimeWindow(Interval interval, String complaint) {
    this(interval, complaint, complaint, true, false);
  }

  /** For times that people or their programs spell. */
  public TimeWindow checkingUnit() {
    return new TimeWindow(interval, complaint, lateComplaint, true, replaces);
  }

  /** For times that are known to be milliseconds. */
  TimeWindow trustingUnit() {
    return new TimeWindow(interval, complaint, lateComplaint, false, replaces);
  }

  /** For appends: anything that is not behind the table's retention horizon. */
  public static TimeWindow retained(TableSchema schema, long nowMillis) {
    Duration retention = schema.retention();
    if (retention == null && schema.archivedBefore() == null) {
      return ANY.checkingUnit();
    }
    long horizon =
        Math.max(
            retention == null ? Long.MIN_VALUE : nowMillis - retention.toMillis(),
            Objects.requireNonNullElse(schema.archivedBefore(), Long.MIN_VALUE));
    return new TimeWindow(
        new Interval(horizon, Long.MAX_VALUE),
        "is behind the table's retention horizon, " + Instant.ofEpochMilli(horizon));
  }

  /** The same up to the table's {@code maxFuture}. Retention's clock may lag, so it is no guide. */
  public TimeWindow upToMaxFuture(TableSchema schema, long wallMillis) {
    Duration future = schema.maxFuture();
    if (future == null) {
      return this;
    }
    long last = wallMillis + future.toMillis();
    return new TimeWindow(
        new Interval(interval.start(), last + 1),
        complaint,
        "is further ahead than the table's maxFuture allows, which is "
            + Instant.ofEpochMilli(last),
        checksUnit,
        replaces);
  }

  String complaintAbout(long millis) {
    return millis < interval.start() ? complaint : lateComplaint;
  }

  /** For a replace's rows. */
  public static TimeWindow replacing(Interval interval) {
    String complaint = "is outside the interval being replaced, " + interval;
    return new TimeWindow(interval, complaint, complaint, true, true);
  }
}

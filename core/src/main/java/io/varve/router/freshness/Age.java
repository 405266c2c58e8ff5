package io.varve.router.freshness;

import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;

/**
 * How old an answer is.
 *
 * @param millis it has everything that was acknowledged this long before its query arrived
 * @param lagging whether it is live, and older than one of its streams allows
 * @param rejects whether it also lacks records that a stream has rejected, and still keeps
 */
public record Age(long millis, boolean lagging, boolean rejects) {
  private static final long NOT_KNOWN = Long.MAX_VALUE;

  public static final Age UNKNOWN = unknown(false);

  static Age unknown(boolean lagging) {
    return new Age(NOT_KNOWN, lagging, false);
  }

  static Age of(long watermarkNanos, long askedAtNanos, boolean lagging) {
    return watermarkNanos == Watermark.NEVER
        ? unknown(lagging)
        : new Age(Drift.mostMillisIn(Math.max(0, askedAtNanos - watermarkNanos)), lagging, false);
  }

  /** The same, of an answer that reads this table. */
  Age reading(TableView table) {
    for (StreamView stream : table.streams()) {
      if (stream.rejecting() != null) {
        return new Age(millis, lagging, true);
      }
    }
    return this;
  }

  public boolean known() {
    return millis != NOT_KNOWN;
  }

  /** That of an answer which is made of two. */
  public Age and(Age other) {
    return new Age(
        Math.max(millis, other.millis), lagging || other.lagging, rejects || other.rejects);
  }

  /** As the header {@code X-Varve-Age} has it. */
  public String spelled() {
    return known() ? Long.toString(millis) : "unknown";
  }
}

package io.varve.timeline;

import io.varve.base.Interval;

/**
 * Hours that a replace fills from elsewhere. Its rows may include the records that a stream had
 * rejected by then, which lie below the lock's positions.
 *
 * @param cut the replace's
 */
public record Refill(Interval interval, long cut) {
  /** Streams reject a backfill's early records until its cut is filled. */
  public static Refill of(Arrival arrival) {
    BackfillCut cut = arrival.cut();
    long filledAt = cut == null || arrival.fills() ? Long.MAX_VALUE : cut.filledAt();
    return new Refill(arrival.interval(), filledAt);
  }

  public boolean mayHold(long bucket, long rejectedAt) {
    return rejectedAt <= cut && interval.contains(bucket);
  }

  /** One that covers both. */
  public Refill and(Refill other) {
    return new Refill(
        new Interval(
            Math.min(interval.start(), other.interval.start()),
            Math.max(interval.end(), other.interval.end())),
        Math.max(cut, other.cut));
  }
}

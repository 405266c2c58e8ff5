package io.varve.router.freshness;

import io.varve.timeline.Timeline;

/**
 * A timeline that queries are planned on.
 *
 * @param currentAtNanos the latest time at which it is known to have been current, or {@link
 *     #NEVER}
 */
public record Served(Timeline timeline, long currentAtNanos) {
  public static final long NEVER = Watermark.NEVER;

  /** That of an answer which reads no stream's rows. */
  public Age ageAt(long askedAtNanos) {
    return Age.of(currentAtNanos, askedAtNanos, false);
  }
}

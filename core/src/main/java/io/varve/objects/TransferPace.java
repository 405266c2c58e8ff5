package io.varve.objects;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How slowly large uploads, or downloads, have gone of late. A deadline must otherwise allow for
 * the slowest link, and one lost request would hold up a stream or a query for 20 s. Safe for many
 * threads.
 */
final class TransferPace {
  /** The time of a smaller one says nothing about the link. */
  private static final int LEAST_BYTES = 256 << 10;

  /** A slow one is forgotten by this factor with each later one. */
  private static final double FADING = 0.9;

  private double nanosAByte = Double.NaN;

  synchronized void note(long bytes, long nanos) {
    if (bytes >= LEAST_BYTES) {
      double own = (double) nanos / bytes;
      nanosAByte = Double.isNaN(nanosAByte) ? own : Math.max(own, FADING * nanosAByte);
    }
  }

  /** Null until it has seen one. */
  synchronized @Nullable Duration timeFor(long bytes) {
    return Double.isNaN(nanosAByte) ? null : Duration.ofNanos((long) (nanosAByte * bytes));
  }
}

package io.varve.objects;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks again for a range that takes longer than most, and uses the first reply. A query waits for
 * the slowest of its many requests, and S3 is seldom slow twice. Safe for many threads.
 */
public final class HedgedReads implements RangeReader {
  /**
   * The delay settles where this part of the reads outlast it, however slow the storage becomes.
   */
  private static final double HEDGED_PART = 0.25;

  /** By about how much one read moves the delay. */
  private static final double STEP = 0.05;

  /** A shorter wait is more likely for a core than for the storage. */
  private static final Duration SHORTEST_DELAY = Duration.ofMillis(20);

  private final RangeReader reader;

  /** Threads race for it, and a lost step does no harm. */
  private volatile double delayNanos = (double) SHORTEST_DELAY.toNanos();

  public HedgedReads(RangeReader reader) {
    this.reader = reader;
  }

  @Override
  public CompletableFuture<byte[]> fetch(String key, long offset, int length) {
    CompletableFuture<byte[]> first = reader.fetch(key, offset, length).copy();
    var _ =
        first
            .handle((_, _) -> false)
            .completeOnTimeout(true, (long) delayNanos, TimeUnit.NANOSECONDS)
            .thenAccept(slow -> {
              double next = delayNanos * Math.exp(STEP * ((slow ? 1 : 0) - HEDGED_PART));
              delayNanos = Math.max(next, (double) SHORTEST_DELAY.toNanos());
              if (slow) {
                // Only the first request's failure counts.
                var _ = reader.fetch(key, offset, length).thenAccept(first::complete);
              }
            });
    return first;
  }
}

package io.varve.router.scatter;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets a router repeat one query in ten, by hedging or after a refusal, so that a slow cluster is
 * never given much more work. It starts nearly empty, when stores are likeliest to be slow.
 */
final class RetryBudget {
  private static final int QUERIES_PER_REPEAT = 10;
  private static final int FIRST_REPEATS = 32;

  /** Enough for the calls that a busy store holds when it stops. */
  private static final int MOST_REPEATS = 512;

  private final AtomicInteger earned = new AtomicInteger(FIRST_REPEATS * QUERIES_PER_REPEAT);

  void noteQuery() {
    if (earned.get() < MOST_REPEATS * QUERIES_PER_REPEAT) {
      earned.incrementAndGet();
    }
  }

  boolean allowsRepeat() {
    return earned.get() >= QUERIES_PER_REPEAT;
  }

  void noteRepeat() {
    earned.addAndGet(-QUERIES_PER_REPEAT);
  }
}

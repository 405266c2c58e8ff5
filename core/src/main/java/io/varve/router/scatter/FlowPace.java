package io.varve.router.scatter;

import java.time.Duration;

/**
 * Predicts how long a flow's next scan would wait at one store, from how many it has waiting there
 * and how fast they have been ending.
 *
 * <p>Only time in which the store answers others promptly counts. So this finds a flow that has
 * outgrown its share, and blames none for a store that is paused or cold.
 */
final class FlowPace {
  private static final int BUCKETS = 1 << 12;

  /** Fewer may be running side by side, and say nothing of a queue. */
  private static final int FEW_WAITING = 16;

  /** A longer gap between prompt replies is not counted. */
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(100).toNanos();

  /** Enough that a flow which has been quick is not judged by one stall. */
  private static final int ENDINGS_REMEMBERED = 512;

  // By hash. Flows that collide are judged together.
  private final int[] waiting = new int[BUCKETS];
  private final int[] ended = new int[BUCKETS];
  private final long[] sinceNanos = new long[BUCKETS];

  private final long[] emptiedNanos = new long[BUCKETS];

  private long promptNanos;
  private long lastPromptAtNanos;

  synchronized void notePromptReply(long nowNanos) {
    long gap = nowNanos - lastPromptAtNanos;
    promptNanos += gap > 0 && gap < LONGEST_GAP_NANOS ? gap : 0;
    lastPromptAtNanos = nowNanos;
  }

  long expectedWaitNanos(Flow flow) {
    return Math.max(expectedWaitNanos(flow.shape()), expectedWaitNanos(flow.key()));
  }

  synchronized void enter(Flow flow) {
    enter(flow.shape() & (BUCKETS - 1));
    enter(flow.key() & (BUCKETS - 1));
  }

  synchronized void leave(Flow flow, boolean answered) {
    leave(flow.shape() & (BUCKETS - 1), answered);
    leave(flow.key() & (BUCKETS - 1), answered);
  }

  private long expectedWaitNanos(int hash) {
    int at = hash & (BUCKETS - 1);
    // Most flows have few, and a stale reading does no harm.
    if (waiting[at] < FEW_WAITING) {
      return 0;
    }
    synchronized (this) {
      return waiting[at] * ((promptNanos - sinceNanos[at]) / (ended[at] + 1));
    }
  }

  private void enter(int at) {
    if (waiting[at]++ == 0) {
      sinceNanos[at] += promptNanos - emptiedNanos[at];
    }
  }

  private void leave(int at, boolean answered) {
    if (--waiting[at] == 0) {
      emptiedNanos[at] = promptNanos;
    }
    if (answered && ++ended[at] == ENDINGS_REMEMBERED) {
      ended[at] /= 2;
      sinceNanos[at] += (promptNanos - sinceNanos[at]) / 2;
    }
  }
}

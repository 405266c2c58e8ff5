package io.varve.router.scatter;

import io.varve.base.Credits;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The calls that a router has waiting at one store, and whether it has credit for another.
 *
 * <p>A query is charged for every waiting call, and again for those of its own table, shape and
 * key. So whoever floods the store runs out of credit first, and the others are left at least a
 * third of it. Delay is measured here, since much of a busy store's backlog lies in its sockets.
 */
final class CallWindow {
  private static final int LEAST_CREDITS = 128;
  private static final int MOST_CREDITS = 4_096;
  private static final Duration LATE = Duration.ofMillis(25);
  private static final int BUCKETS = 1 << 14;

  /** A call that failed after this long shows a queue that is useless, at however low a rate. */
  private static final long WASTED_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int CREDITS_FOR_WASTE = 256;

  /** A query is refused if its own flow's backlog would take this long, or half its time. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final FlowPace pace = new FlowPace();
  private final Credits credits;
  private final AtomicInteger waiting = new AtomicInteger();

  /** Credits in halves, by hash. Flows that collide only share an allowance. */
  private final AtomicIntegerArray surcharges = new AtomicIntegerArray(BUCKETS);

  CallWindow(long nowNanos) {
    credits = new Credits(LEAST_CREDITS, MOST_CREDITS, LATE, nowNanos);
  }

  int waiting() {
    return waiting.get();
  }

  boolean admits(Flow flow, long deadlineNanos, long nowNanos) {
    int halves = surcharge(flow.table()) + surcharge(flow.shape()) + surcharge(flow.key());
    return credits.cover(waiting.get() + halves / 2, nowNanos)
        && pace.expectedWaitNanos(flow)
            <= Math.clamp((deadlineNanos - nowNanos) / 2, 0, PATIENCE_NANOS);
  }

  /** {@code scans} is false for a call that the store answers without queueing it. */
  void enter(Flow flow, boolean scans) {
    count(flow, 1);
    if (scans) {
      pace.enter(flow);
    }
  }

  void leave(Flow flow, boolean scans, boolean answered, long delayNanos, long nowNanos) {
    count(flow, -1);
    if (!credits.noteDelay(delayNanos, nowNanos)) {
      pace.notePromptReply(nowNanos);
    } else if (!answered && delayNanos > WASTED_NANOS) {
      credits.noteRefusal(nowNanos);
      credits.take(CREDITS_FOR_WASTE, nowNanos);
    }
    if (scans) {
      pace.leave(flow, answered);
    }
  }

  private int surcharge(int hash) {
    return surcharges.get(hash & (BUCKETS - 1));
  }

  private void count(Flow flow, int calls) {
    waiting.addAndGet(calls);
    surcharges.addAndGet(flow.table() & (BUCKETS - 1), calls);
    surcharges.addAndGet(flow.shape() & (BUCKETS - 1), 2 * calls);
    surcharges.addAndGet(flow.key() & (BUCKETS - 1), 4 * calls);
  }
}

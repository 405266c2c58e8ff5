package io.varve.router.scatter;

import io.varve.cluster.api.Timeouts;
import java.time.Duration;

/**
 * Finds a queue that lies where a store's gate cannot see it, as on one that is short of CPU. Its
 * epochs wait there too, so that queue cannot be waited out.
 *
 * <p>A ping skips the gate. So one that stays unanswered, while scans are answered, is in such a
 * queue.
 */
final class Clog {
  /** With fewer waiting, the store is only slow for a moment, and refusing would not help it. */
  static final int LEAST_LEGS = 128;

  private static final long PING_SPACING_NANOS = Duration.ofMillis(100).toNanos();

  /** A longer gap between answers is a pause, not a pace. */
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(50).toNanos();

  private static final long LEAST_WORK_NANOS = 5 * LONGEST_GAP_NANOS;

  private volatile boolean pinging;
  private long notedAtNanos;

  /** The scans that were answered since the ping was sent, and the time that they took. */
  private int answers;

  private long workedNanos;

  Clog(long nowNanos) {
    notedAtNanos = nowNanos - PING_SPACING_NANOS;
  }

  /** If so, the caller must send a ping and report its end. */
  synchronized boolean wantsPing(long nowNanos) {
    if (pinging || nowNanos - notedAtNanos < PING_SPACING_NANOS) {
      return false;
    }
    pinging = true;
    notedAtNanos = nowNanos;
    answers = 0;
    workedNanos = 0;
    return true;
  }

  void pingEnded() {
    pinging = false;
  }

  /** Notes a scan's answer. Tells whether so many legs will hold up the store's epochs too long. */
  boolean foundBy(int legsWaiting, long nowNanos) {
    if (!pinging) {
      return false;
    }
    synchronized (this) {
      workedNanos += Math.clamp(nowNanos - notedAtNanos, 0, LONGEST_GAP_NANOS);
      notedAtNanos = nowNanos;
      answers++;
      return legsWaiting > LEAST_LEGS
          && workedNanos > LEAST_WORK_NANOS
          && legsWaiting * (workedNanos / answers) > Timeouts.STORES_LAG.toNanos();
    }
  }
}

package io.varve.base;

import java.time.Duration;

/**
 * How much may wait in a queue, set by the delay of what comes out of it. Safe for many threads.
 *
 * <p>Each late item takes a credit away, and credits come back at a steady rate. So a burst or a
 * pause is ridden out with nothing refused, and so is any slowness at a low rate of work, as in a
 * process that has just started. Under lasting overload the queue shrinks until only a few items
 * each second are late, whatever they cost and however fast the machine is.
 */
public final class Credits {
  /** So many late items a second take nothing away. */
  private static final long NANOS_PER_RETURN = Duration.ofSeconds(1).toNanos() / 200;

  private final int least;
  private final int most;
  private final long lateNanos;

  /** As a time, so that no timer need give them back: all are back by then. */
  private volatile long wholeAtNanos;

  /** An item is late if it took longer than {@code late}. */
  public Credits(int least, int most, Duration late, long nowNanos) {
    this.least = least;
    this.most = most;
    lateNanos = late.toNanos();
    wholeAtNanos = nowNanos;
  }

  public int at(long nowNanos) {
    return most - (int) (Math.max(0, wholeAtNanos - nowNanos) / NANOS_PER_RETURN);
  }

  /** Tells whether the item was late. */
  public boolean noteDelay(long delayNanos, long nowNanos) {
    if (delayNanos > lateNanos) {
      take(1, nowNanos);
    }
    return delayNanos > lateNanos;
  }

  public synchronized void take(int credits, long nowNanos) {
    long owed = Math.max(0, wholeAtNanos - nowNanos) + credits * NANOS_PER_RETURN;
    wholeAtNanos = nowNanos + Math.min(owed, (most - least) * NANOS_PER_RETURN);
  }
}

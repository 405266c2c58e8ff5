package io.varve.base;

import java.time.Duration;

/**
 * How much may wait in a queue, set by the delay of what comes out of it. Safe for many threads.
 *
 * <p>Nothing is refused until the queue is as long as it may ever be, so a burst, a pause or a slow
 * start is ridden out. From then on, for as long as refusals go on, late items take credits away
 * and time gives them back. The queue shrinks until only a few items each second are late, whatever
 * they cost and however fast the machine is. Once refusals stop, prompt items restore the rest.
 */
public final class Credits {
  private static final long NANOS_PER_RETURN = Duration.ofSeconds(1).toNanos() / 200;

  private static final int CREDITS_FOR_A_LATE_ITEM = 2;

  /** An item that is so many times late counts as a refusal. */
  private static final int VERY_LATE_FACTOR = 10;

  /** An overload is over when nothing has been refused for this long. */
  private static final long CALM_NANOS = Duration.ofMillis(250).toNanos();

  private final int least;
  private final int most;
  private final long lateNanos;

  /** As a time, so that no timer need give them back: all are back by then. */
  private volatile long wholeAtNanos;

  private volatile long calmAtNanos;

  /** An item is late if it took longer than {@code late}. */
  public Credits(int least, int most, Duration late, long nowNanos) {
    this.least = least;
    this.most = most;
    lateNanos = late.toNanos();
    wholeAtNanos = nowNanos;
    calmAtNanos = nowNanos;
  }

  /** Whether there are more credits than {@code used}. If not, the caller must refuse its item. */
  public boolean cover(int used, long nowNanos) {
    boolean covered = used < most - Math.max(0, wholeAtNanos - nowNanos) / NANOS_PER_RETURN;
    if (!covered) {
      noteRefusal(nowNanos);
    }
    return covered;
  }

  public void noteRefusal(long nowNanos) {
    calmAtNanos = nowNanos + CALM_NANOS;
  }

  /** Tells whether the item was late. */
  public boolean noteDelay(long delayNanos, long nowNanos) {
    // Clients that limit their own connections never fill the queue, and wait where it cannot see.
    if (delayNanos > VERY_LATE_FACTOR * lateNanos) {
      noteRefusal(nowNanos);
    }
    boolean late = delayNanos > lateNanos;
    boolean calm = nowNanos - calmAtNanos >= 0;
    if (late && !calm) {
      take(CREDITS_FOR_A_LATE_ITEM, nowNanos);
    } else if (!late && calm && wholeAtNanos - nowNanos > 0) {
      take(-1, nowNanos);
    }
    return late;
  }

  public synchronized void take(int credits, long nowNanos) {
    long owed = Math.max(0, wholeAtNanos - nowNanos) + credits * NANOS_PER_RETURN;
    wholeAtNanos = nowNanos + Math.min(owed, (most - least) * NANOS_PER_RETURN);
  }
}

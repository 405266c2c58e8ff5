package io.varve.store.admission;

import java.time.Duration;

/**
 * How long one I/O thread has been going from scan to scan.
 *
 * <p>It sends nothing until it has handled all that it read. If it scanned a whole backlog itself,
 * its replies, status and heartbeats would stop, and a store that was only busy would look dead.
 */
final class Streak {
  private static final Duration LONGEST = Duration.ofMillis(1);

  /** Going from one request to the next in a buffer takes less than this, and a flush more. */
  private static final Duration BREAK = Duration.ofNanos(20_000);

  private long startNanos;
  private long pausedAtNanos;

  /** Notes that a request has come, and tells whether another thread should take it. */
  boolean tooLongAt(long nanos) {
    if (Math.abs(nanos - pausedAtNanos) > BREAK.toNanos()) {
      startNanos = nanos;
    }
    return nanos - startNanos > LONGEST.toNanos();
  }

  void pause(long nanos) {
    pausedAtNanos = nanos;
  }
}

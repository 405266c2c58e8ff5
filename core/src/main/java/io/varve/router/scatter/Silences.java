package io.varve.router.scatter;

import java.time.Duration;

/**
 * Decides when a store that has work and says nothing at all is probably paused.
 *
 * <p>Hedging on silence, not on one slow reply, spares a busy cluster from running its heavy
 * queries twice. A store that is starved of CPU is often quiet for a moment, and hedges would
 * starve the others too, so each recent alarm makes the next one wait longer. Nor is a store
 * suspect while its replies usually take as long: hedging those would double an overload.
 */
final class Silences {
  static final Duration SHORTEST = Duration.ofMillis(15);

  private static final int MAX_FACTOR = 8;
  private static final Duration MEMORY = Duration.ofSeconds(3);

  private static final Duration LONGEST = Duration.ofSeconds(1);
  private static final int REPLIES_REMEMBERED = 16;

  private double alarms;
  private long alarmedAtNanos;
  private volatile long usualReplyNanos;

  /** Notes how long a scan took to end, in any way. On any thread: a lost update does no harm. */
  void noteReply(long nanos) {
    long usual = usualReplyNanos;
    usualReplyNanos = usual + (Math.min(nanos, LONGEST.toNanos()) - usual) / REPLIES_REMEMBERED;
  }

  /** Whether a reply that takes seconds would stand out, as it does not under overload. */
  boolean usuallyQuick() {
    return usualReplyNanos < LONGEST.toNanos() / 4;
  }

  /** Tells whether a store has been quiet for too long, and if so counts an alarm. */
  boolean begins(long quietSinceNanos, long nowNanos) {
    double recent =
        alarms == 0
            ? 0
            : alarms * Math.exp((double) (alarmedAtNanos - nowNanos) / MEMORY.toNanos());
    double afterAlarms = SHORTEST.toNanos() * Math.min(MAX_FACTOR, 1 + recent);
    if (nowNanos - quietSinceNanos
        <= Math.clamp(2.0 * usualReplyNanos, afterAlarms, (double) LONGEST.toNanos())) {
      return false;
    }
    alarms = recent + 1;
    alarmedAtNanos = nowNanos;
    return true;
  }
}

package io.varve.http;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import io.varve.base.Credits;
import io.varve.transport.IoTurn;
import java.time.Duration;

/**
 * Refuses requests unread when an I/O thread is itself what is overloaded. Its queue is the
 * connections that are ready in one round, so it has credits for so many requests a round.
 */
final class LoadShedder {
  /** Refusing unread saves only a third of the cost, and is unfair, so it is a last resort. */
  private static final int LEAST_CREDITS = 256;

  private static final int MOST_CREDITS = 768;

  /** A query waits for two rounds, one to be read and one to be answered. */
  private static final Duration LATE = Duration.ofMillis(10);

  /**
   * Nothing is known of an unread request but its connection. Those that no handler has refused
   * lately get so many more, which a flood cannot take from them.
   */
  private static final int RESERVE = 256;

  static final Duration REFUSAL_REMEMBERED = Duration.ofSeconds(5);

  private static final FastThreadLocal<Credits> CREDITS =
      new FastThreadLocal<>() {
        @Override
        protected Credits initialValue() {
          return new Credits(LEAST_CREDITS, MOST_CREDITS, LATE, System.nanoTime());
        }
      };

  private LoadShedder() {}

  /** Call on an I/O thread, with the time at which a handler last refused the connection. */
  static boolean admits(EventLoop loop, long refusedAtNanos) {
    Credits credits = CREDITS.get();
    long now = System.nanoTime();
    int reserve = now - refusedAtNanos < REFUSAL_REMEMBERED.toNanos() ? 0 : RESERVE;
    if (!credits.cover(IoTurn.requests() - reserve, now)) {
      return false;
    }
    credits.noteDelay(IoTurn.nanos(), now);
    IoTurn.noteRequest(loop);
    return true;
  }
}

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
  private static final int LEAST_CREDITS = 64;
  private static final int MOST_CREDITS = 1_024;

  /** A query waits for two rounds, one to be read and one to be answered. */
  private static final Duration LATE = Duration.ofMillis(5);

  /** Nothing else is known of an unread request's sender, and a flood keeps its connections. */
  private static final int PRICE_AFTER_A_REFUSAL = 2;

  private static final FastThreadLocal<Credits> CREDITS =
      new FastThreadLocal<>() {
        @Override
        protected Credits initialValue() {
          return new Credits(LEAST_CREDITS, MOST_CREDITS, LATE, System.nanoTime());
        }
      };

  private LoadShedder() {}

  /**
   * Call on an I/O thread. {@code refusedBefore} is whether its handler last refused this
   * connection.
   */
  static boolean admits(EventLoop loop, boolean refusedBefore) {
    Credits credits = CREDITS.get();
    long now = System.nanoTime();
    if (IoTurn.requests() * (refusedBefore ? PRICE_AFTER_A_REFUSAL : 1) >= credits.at(now)) {
      return false;
    }
    credits.noteDelay(IoTurn.nanos(), now);
    IoTurn.noteRequest(loop);
    return true;
  }
}

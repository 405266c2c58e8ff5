package io.varve.http;

import io.netty.channel.EventLoop;
import io.varve.transport.IoTurn;
import java.time.Duration;

/**
 * Refuses one connection's requests unread when its I/O thread is itself what is overloaded. That
 * thread's queue is the connections that are ready in one round.
 *
 * <p>Nothing is known of an unread request but its connection, so those that keep being refused go
 * first. Refusing unread saves only a third of the cost, so for the others it is a last resort.
 */
final class LoadShedder {
  /** A query waits for two rounds, one to be read and one to be answered. */
  private static final long LONG_ROUND_NANOS = Duration.ofMillis(3).toNanos();

  private static final int MOST_IN_A_ROUND = 768;

  /** A client that only now and then asks for a flooded key does not get this far. */
  private static final int FLOODING = 5;

  /** Refusals less answers, from 0 to twice {@link #FLOODING}. */
  private int refusals;

  /** Call on the connection's I/O thread. */
  boolean admits(EventLoop loop) {
    if (IoTurn.requests() >= MOST_IN_A_ROUND
        || (refusals >= FLOODING && IoTurn.nanos() > LONG_ROUND_NANOS)) {
      return false;
    }
    IoTurn.noteRequest(loop);
    return true;
  }

  void noteResponse(boolean refused) {
    refusals = Math.clamp(refusals + (refused ? 1 : -1), 0, 2 * FLOODING);
  }
}

package io.varve.http;

import io.netty.channel.EventLoop;
import io.varve.transport.IoTurn;
import java.time.Duration;

/**
 * Refuses one connection's requests unread when its I/O thread is itself what is overloaded. That
 * thread's queue is the connections that are ready in one round.
 *
 * <p>Nothing is known of an unread request but its connection. Those whose requests keep being
 * refused once they are read go first, then new ones, and those that keep being answered never.
 *
 * <p>A flood opens thousands of connections, and reading several requests of each would take
 * seconds. So while the thread is behind, one refusal is enough against a connection with no
 * record.
 */
final class LoadShedder {
  /** A query waits for two rounds, one to be read and one to be answered. */
  private static final long LONG_ROUND_NANOS = Duration.ofMillis(3).toNanos();

  private static final long FAR_BEHIND_NANOS = 3 * LONG_ROUND_NANOS;
  private static final int MOST_IN_A_ROUND = 768;

  /** A client that only now and then asks for a flooded key does not get this far. */
  private static final int FLOODING = 5;

  private static final int TRUSTED = -2;

  /** A pool's connection may lie unused long after the flood that it was part of. */
  private static final long REMEMBERED_NANOS = Duration.ofSeconds(1).toNanos();

  private long handledAtNanos;
  private boolean lastRefused;

  /** Whether it has ever had as good a record as there is. */
  private boolean proven;

  /** Refusals less answers, up to twice either of those. */
  private int refusals;

  /** Call on the connection's I/O thread. */
  boolean admits(EventLoop loop) {
    boolean suspect =
        refusals >= FLOODING || (lastRefused && !proven && IoTurn.nanos() > FAR_BEHIND_NANOS);
    boolean flooding = suspect && System.nanoTime() - handledAtNanos < REMEMBERED_NANOS;
    if ((refusals > TRUSTED && IoTurn.requests() >= MOST_IN_A_ROUND)
        || (flooding && IoTurn.nanos() > LONG_ROUND_NANOS)) {
      return false;
    }
    IoTurn.noteRequest(loop);
    return true;
  }

  /** Notes how a request that was read has ended. */
  void noteHandled(boolean refused) {
    handledAtNanos = System.nanoTime();
    refusals = Math.clamp(refusals + (refused ? 1 : -1), 2 * TRUSTED, 2 * FLOODING);
    lastRefused = refused;
    proven |= refusals == 2 * TRUSTED;
  }
}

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
 * seconds. Late in a long round, one refusal is enough against any that is not trusted.
 */
public final class LoadShedder {
  /** A query waits for two rounds, one to be read and one to be answered. */
  private static final long LONG_ROUND_NANOS = Duration.ofMillis(3).toNanos();

  private static final long FAR_BEHIND_NANOS = 3 * LONG_ROUND_NANOS;
  private static final int MOST_IN_A_ROUND = 768;

  /** A round of fewer is long only since its thread waited for a core, and is no queue. */
  private static final int LEAST_IN_A_ROUND = 32;

  /** A client that only now and then asks for a flooded key does not get this far. */
  private static final int FLOODING = 5;

  private static final int TRUSTED = -2;

  /** A pool's connection may lie unused long after the flood that it was part of. */
  private static final long REMEMBERED_NANOS = Duration.ofSeconds(1).toNanos();

  private long refusedAtNanos = System.nanoTime() - REMEMBERED_NANOS;

  /** Refusals less answers, up to twice either of those. */
  private int refusals;

  /** Call on the connection's I/O thread. */
  public boolean admits(EventLoop loop) {
    if (refusals > TRUSTED && (IoTurn.requests() >= MOST_IN_A_ROUND || mustGiveWay())) {
      return false;
    }
    IoTurn.noteRequest(loop);
    return true;
  }

  private boolean mustGiveWay() {
    return IoTurn.requests() >= LEAST_IN_A_ROUND
        && IoTurn.nanos() > (refusals >= FLOODING ? LONG_ROUND_NANOS : FAR_BEHIND_NANOS)
        && System.nanoTime() - refusedAtNanos < REMEMBERED_NANOS;
  }

  /** Notes how a request that was read has ended. */
  public void noteHandled(boolean refused) {
    refusedAtNanos = refused ? System.nanoTime() : refusedAtNanos;
    refusals = Math.clamp(refusals + (refused ? 1 : -1), 2 * TRUSTED, 2 * FLOODING);
  }
}

package io.varve.transport;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How far the calling I/O thread is into one round of its connections. It sends nothing until the
 * round ends, and what it has yet to read waits in sockets, where nothing else could count it.
 */
public final class IoTurn implements Runnable {
  private static final FastThreadLocal<IoTurn> CURRENT =
      new FastThreadLocal<>() {
        @Override
        protected IoTurn initialValue() {
          return new IoTurn();
        }
      };

  /** A thread that keeps up reads a few requests in a round. */
  private static final int LARGE_ROUND = 128;

  /** What a stall leaves is read in fewer large rounds, or in less time. */
  private static final int BACKLOG_ROUNDS = 3;

  private static final long BACKLOG_NANOS = Duration.ofMillis(250).toNanos();

  private @Nullable EventLoop loop;
  private int requests;
  private long startNanos;
  private long lastNanos;
  private int largeRounds;
  private long largeSinceNanos;
  private boolean backlogged;

  private IoTurn() {}

  /** Counts a request that has just been read. Call on its loop. */
  public static void noteRequest(EventLoop loop) {
    IoTurn turn = CURRENT.get();
    if (turn.requests++ == 0) {
      turn.loop = loop;
      turn.startNanos = System.nanoTime();
      loop.execute(turn);
    }
  }

  /** The calling thread's loop, if it has ever read a request. */
  public static @Nullable EventLoop loop() {
    return CURRENT.get().loop;
  }

  /** How many this round has had. */
  public static int requests() {
    return CURRENT.get().requests;
  }

  /** The time since this round's first request, or 0 on any other thread. */
  public static long nanos() {
    IoTurn turn = CURRENT.get();
    return turn.requests == 0 ? 0 : System.nanoTime() - turn.startNanos;
  }

  /**
   * How long the calling thread may itself have held up a call: this round, and two like the last.
   */
  public static long lagNanos() {
    return nanos() + 2 * CURRENT.get().lastNanos;
  }

  /** Whether requests keep coming faster than the calling thread reads them. */
  public static boolean backlogged() {
    return CURRENT.get().backlogged;
  }

  /** Ends the round. A loop runs its tasks once it has read from every connection. */
  @Override
  public void run() {
    largeSinceNanos = largeRounds == 0 ? startNanos : largeSinceNanos;
    largeRounds = requests < LARGE_ROUND ? 0 : Math.min(largeRounds + 1, BACKLOG_ROUNDS);
    backlogged = largeRounds == BACKLOG_ROUNDS && startNanos - largeSinceNanos > BACKLOG_NANOS;
    lastNanos = System.nanoTime() - startNanos;
    requests = 0;
  }
}

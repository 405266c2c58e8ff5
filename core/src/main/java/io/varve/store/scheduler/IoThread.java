package io.varve.store.scheduler;

import io.netty.channel.EventLoop;
import io.varve.base.Clock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs scans on the I/O thread that read their requests, since most take less time than waking
 * another thread would. After each {@link RunQueue#SLICE} of them it sends and reads again, so that
 * its queue lies in a fair line and not in its sockets.
 *
 * <p>Such a thread cannot be suspended. A scan that holds it for too long is dropped, and for a
 * while none of its shape starts here, so that this wastes little.
 */
public final class IoThread implements Executor {
  private static final long LONGEST_NANOS = 5 * RunQueue.SLICE.toNanos();
  private static final long REST_NANOS = 50 * LONGEST_NANOS;

  /** Ends a scan from within. */
  private static final class Overrun extends RuntimeException {
    Overrun() {
      super(null, null, false, false);
    }
  }

  /** It is extended once, since on a busy machine the time mostly went in waiting for a core. */
  private final class Loan implements Checkpoint.Lender {
    private long endNanos;
    private boolean extended;

    Loan(long endNanos) {
      this.endNanos = endNanos;
    }

    @Override
    public void stillRunning() {
      long now = clock.nanos();
      if (now - endNanos > 0) {
        if (extended) {
          throw new Overrun();
        }
        extended = true;
        endNanos = now + RunQueue.SLICE.toNanos();
      }
    }

    @Override
    public void aboutToBlock() {
      throw new Overrun();
    }

    @Override
    public void takingLong() {
      throw new Overrun();
    }
  }

  private final Clock clock;
  private final @Nullable EventLoop loop;
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final long[] restsUntilNanos = new long[64];
  private long workedNanos;
  private boolean working;

  /** Without a loop it stands for any other caller, whose thread has nothing else to do. */
  public IoThread(Clock clock, @Nullable EventLoop loop) {
    this.clock = clock;
    this.loop = loop;
    Arrays.fill(restsUntilNanos, clock.nanos());
  }

  /** If not, it can run a task only at once, on its caller's thread. */
  public boolean hasLoop() {
    return loop != null;
  }

  @Override
  public void execute(Runnable task) {
    if (loop == null) {
      task.run();
    } else if (loop.inEventLoop()) {
      ready.add(task);
      work(loop);
    } else {
      loop.execute(() -> execute(task));
    }
  }

  private void work(EventLoop own) {
    if (working || workedNanos >= RunQueue.SLICE.toNanos()) {
      return;
    }
    working = true;
    long start = clock.nanos() - workedNanos;
    try {
      while (!ready.isEmpty() && workedNanos < RunQueue.SLICE.toNanos()) {
        ready.remove().run();
        workedNanos = clock.nanos() - start;
      }
    } finally {
      working = false;
    }
    if (workedNanos >= RunQueue.SLICE.toNanos()) {
      // A task that is scheduled comes after the next reads, and one that is executed before them.
      Runnable again =
          () -> {
            workedNanos = 0;
            work(own);
          };
      var _ = own.schedule(again, 0, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Starts a scan in one of its tasks, or gives null if it must go to the {@link RunQueue}. {@code
   * scan} fails its future, and never throws.
   */
  public <T> @Nullable CompletableFuture<T> tryStart(
      long shape, RunQueue.Client client, Supplier<CompletableFuture<T>> scan) {
    int slot = Math.floorMod(shape, restsUntilNanos.length);
    long now = clock.nanos();
    if (now - restsUntilNanos[slot] < 0) {
      return null;
    }
    CompletableFuture<T> result = Checkpoint.under(new Loan(now + LONGEST_NANOS), scan);
    client.spent(clock.nanos() - now);
    if (result.isCompletedExceptionally() && result.exceptionNow() instanceof Overrun) {
      restsUntilNanos[slot] = now + REST_NANOS;
      return null;
    }
    return result;
  }
}

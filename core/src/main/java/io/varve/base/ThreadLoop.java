package io.varve.base;

import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A loop on a thread of its own. What a task throws goes to the thread's uncaught-exception
 * handler. Tasks given to a closed loop are dropped.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
  private final ScheduledThreadPoolExecutor executor;

  public ThreadLoop(String name) {
    ThreadFactory thread = Thread.ofPlatform().name(name).daemon().factory();
    executor = new ScheduledThreadPoolExecutor(1, thread, new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failure.
  public void schedule(Duration delay, Runnable task) {
    executor.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Runs a task here, and treats a failure as a loop does. */
  public static void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }

  @Override
  public long nanos() {
    return Clock.SYSTEM.nanos();
  }

  @Override
  public long wallMillis() {
    return Clock.SYSTEM.wallMillis();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}

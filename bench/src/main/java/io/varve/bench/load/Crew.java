package io.varve.bench.load;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Threads that stop together, and whose first failure is not lost. */
public final class Crew implements AutoCloseable {
  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private final CountDownLatch stopping = new CountDownLatch(1);

  public void start(String name, Runnable work) {
    threads.removeIf(thread -> !thread.isAlive());
    threads.add(
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler((_, e) ->
                failure.compareAndSet(null, new IllegalStateException(name + ": " + e, e)))
            .start(work));
  }

  /** Runs {@code step} again and again, with this gap after each time, until the crew stops. */
  public void repeat(String name, Duration gap, Runnable step) {
    start(
        name,
        () -> {
          do {
            step.run();
          } while (rest(gap));
        });
  }

  /** Waits this long and returns true, or returns false as soon as the crew is told to stop. */
  public boolean rest(Duration duration) {
    try {
      return !stopping.await(duration.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Throws if a thread has failed. */
  public void check() {
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
  }

  /** Tells each thread to end after the step that it is in. */
  public void stop() {
    stopping.countDown();
  }

  /** Lets each thread end the step that it is in, waits for all, and throws if one failed. */
  public void finish() {
    stopping.countDown();
    try {
      for (Thread thread; (thread = threads.poll()) != null; ) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    check();
  }

  /** Abandons the threads, for a run that has already ended or failed. */
  @Override
  public void close() {
    stopping.countDown();
    threads.forEach(Thread::interrupt);
  }
}

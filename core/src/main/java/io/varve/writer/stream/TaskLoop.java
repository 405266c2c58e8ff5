package io.varve.writer.stream;

import io.varve.base.Loop;
import io.varve.base.ThreadLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A task's loop, whose steps its fetching thread runs itself when no other thread is running them.
 * A chunk then goes from the socket to the stores with one wake-up, in one core's cache.
 */
final class TaskLoop implements Loop, AutoCloseable {
  private final String name;
  private final ThreadLoop own;
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private volatile @Nullable Thread fetcher;
  private boolean running;
  private boolean closed;

  TaskLoop(String name) {
    this.name = name;
    own = new ThreadLoop(name);
  }

  /** The thread for the task's source. Steps run inside its calls that complete a future. */
  ExecutorService newFetcher() {
    return Executors.newSingleThreadExecutor(work -> {
      Thread thread = Thread.ofPlatform().name(name + "-fetch").daemon().unstarted(work);
      fetcher = thread;
      return thread;
    });
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A thread is only itself.
  public void execute(Runnable step) {
    if (!claim(step)) {
      return;
    }
    if (Thread.currentThread() == fetcher) {
      runSteps();
    } else {
      own.execute(this::runSteps);
    }
  }

  @Override
  public void schedule(Duration delay, Runnable step) {
    own.schedule(
        delay,
        () -> {
          if (claim(step)) {
            runSteps();
          }
        });
  }

  /** Queues the step, and says whether the caller must see to it that the queue is run. */
  private synchronized boolean claim(Runnable step) {
    if (closed) {
      return false;
    }
    steps.add(step);
    boolean idle = !running;
    running = true;
    return idle;
  }

  private void runSteps() {
    for (Runnable step = next(); step != null; step = next()) {
      ThreadLoop.run(step);
    }
  }

  private synchronized @Nullable Runnable next() {
    Runnable step = closed ? null : steps.poll();
    running = step != null;
    return step;
  }

  @Override
  public long nanos() {
    return own.nanos();
  }

  @Override
  public long wallMillis() {
    return own.wallMillis();
  }

  @Override
  public synchronized void close() {
    closed = true;
    own.close();
  }
}

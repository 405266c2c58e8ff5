package io.varve.worker.env;

import io.micrometer.core.instrument.Counter;
import io.varve.base.Futures;
import io.varve.base.Suspects;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Threads for work that computes or blocks, and how many there are. */
public record WorkerPool(Executor executor, int width) {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The same threads, with the CPU time of all that is run through it added to a counter. */
  public WorkerPool charging(Counter seconds) {
    return new WorkerPool(task -> executor.execute(() -> runCharged(task, seconds)), width);
  }

  /** The same threads, with all that is run through it as steps of some work. */
  public WorkerPool countingTowards(Suspects.Work work) {
    return new WorkerPool(task -> executor.execute(work.asStep(task)), width);
  }

  /** The same threads, which each wait for a permit before they run anything. */
  public WorkerPool within(Semaphore permits) {
    return new WorkerPool(task -> executor.execute(() -> runPermitted(task, permits)), width);
  }

  private static void runPermitted(Runnable task, Semaphore permits) {
    permits.acquireUninterruptibly();
    try {
      task.run();
    } finally {
      permits.release();
    }
  }

  private static void runCharged(Runnable task, Counter seconds) {
    long start = THREADS.getCurrentThreadCpuTime();
    task.run();
    seconds.increment((THREADS.getCurrentThreadCpuTime() - start) / 1e9);
  }

  public <T> CompletableFuture<T> supply(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, executor);
  }

  public <T> CompletableFuture<Void> forEach(List<T> items, Consumer<T> step) {
    return forEachAsync(
        items, item -> CompletableFuture.runAsync(() -> step.accept(item), executor));
  }

  /** Offers at most {@code width} steps at a time, so that callers take turns at the threads. */
  public <T> CompletableFuture<Void> forEachAsync(
      List<T> items, Function<T, CompletableFuture<?>> step) {
    return new Pump<>(items, step).start(width);
  }

  /**
   * Makes something of each item, and hands it on. That may need a commit, which takes as long as
   * an upload, so each thread runs one item ahead.
   */
  public <T, R> CompletableFuture<Void> pipe(
      List<T> items,
      Function<T, CompletableFuture<R>> make,
      Function<R, CompletableFuture<?>> take) {
    Queue<CompletableFuture<?>> taking =
        new ConcurrentLinkedQueue<>(
            Collections.nCopies(width, CompletableFuture.completedFuture(null)));
    return forEachAsync(
            items,
            item ->
                make.apply(item)
                    .thenCompose(made -> {
                      taking.add(take.apply(made));
                      return taking.remove();
                    }))
        .thenCompose(_ -> Futures.allOf(List.copyOf(taking)));
  }

  public static <T> CompletableFuture<Void> inTurn(
      List<T> items, Function<T, CompletableFuture<?>> step) {
    return new Pump<>(items, step).start(1);
  }

  /** Starts no step after a failure, and ends only when the running ones have. */
  private static final class Pump<T> {
    private final List<T> items;
    private final Function<T, CompletableFuture<?>> step;
    private final AtomicInteger next = new AtomicInteger();

    Pump(List<T> items, Function<T, CompletableFuture<?>> step) {
      this.items = items;
      this.step = step;
    }

    CompletableFuture<Void> start(int width) {
      CompletableFuture<?>[] strands = new CompletableFuture<?>[Math.min(width, items.size())];
      for (int i = 0; i < strands.length; i++) {
        CompletableFuture<Void> strand = new CompletableFuture<>();
        strands[i] = strand;
        advance(strand);
      }
      return CompletableFuture.allOf(strands);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the strand.
    private void advance(CompletableFuture<Void> strand) {
      for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
        CompletableFuture<?> running =
            CompletableFuture.completedFuture(items.get(i)).thenCompose(step::apply);
        // Looping over steps that are already done keeps the stack flat.
        if (!running.isDone() || running.isCompletedExceptionally()) {
          running.whenComplete((_, failure) -> {
            if (failure == null) {
              advance(strand);
            } else {
              next.set(items.size());
              strand.completeExceptionally(failure);
            }
          });
          return;
        }
      }
      strand.complete(null);
    }
  }
}

package io.varve.client;

import io.varve.base.Pools;
import io.varve.base.VarveException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs tasks in parallel, a bounded number at a time, and hands over their results in order. */
final class InFlight<T> implements AutoCloseable {
  static final Executor THREADS = Pools.growing("request");

  private static final long HEAP = Runtime.getRuntime().maxMemory();

  /** For all of a command's requests. The HTTP client holds a copy of each body besides. */
  private static final int MAX_BODIES_BYTES = (int) Math.min(HEAP / 16, Integer.MAX_VALUE);

  private static final Semaphore BODIES = new Semaphore(MAX_BODIES_BYTES, true);

  private static final int MAX_QUESTIONS = 32;

  private int width;
  private final Consumer<T> inOrder;
  private final Deque<CompletableFuture<T>> running = new ArrayDeque<>();

  InFlight(int width, Consumer<T> inOrder) {
    this.width = width;
    this.inOrder = inOrder;
  }

  /**
   * Asks side by side, since each question waits for the metadata's log, and they can share that.
   */
  static <T> boolean any(List<T> subjects, Predicate<T> question) {
    List<Boolean> answers = new ArrayList<>();
    try (var asking = new InFlight<Boolean>(MAX_QUESTIONS, answers::add)) {
      subjects.forEach(subject -> asking.start(() -> question.test(subject)));
      asking.finish();
    }
    return answers.contains(true);
  }

  /** Starts a task once the one that is {@code width} places before it has ended. */
  void start(Supplier<T> task) {
    makeRoom();
    running.add(CompletableFuture.supplyAsync(task, THREADS));
  }

  /** Starts a request once others have also left room in the heap for its body. */
  void start(int bodyBytes, Supplier<T> request) {
    int bytes = Math.min(bodyBytes, MAX_BODIES_BYTES);
    makeRoom();
    BODIES.acquireUninterruptibly(bytes);
    start(() -> {
      try {
        return request.get();
      } finally {
        BODIES.release(bytes);
      }
    });
  }

  void narrow(int most) {
    width = Math.clamp(most, 1, width);
  }

  void makeRoom() {
    while (running.size() >= width) {
      finishOldest();
    }
  }

  void finish() {
    while (!running.isEmpty()) {
      finishOldest();
    }
  }

  private void finishOldest() {
    try {
      inOrder.accept(running.remove().join());
    } catch (CompletionException e) {
      throw e.getCause() instanceof OutOfMemoryError
          ? VarveException.badInput(
              "a heap of %d MiB is too small for these rows: raise -Xmx in VARVE_JAVA_OPTS_CLIENT"
                  .formatted(HEAP >> 20))
          : VarveException.of(e);
    }
  }

  /** After a failure, lets the other tasks end, so that none outlives its command. */
  @Override
  public void close() {
    running.forEach(task -> task.exceptionally(_ -> null).join());
  }
}

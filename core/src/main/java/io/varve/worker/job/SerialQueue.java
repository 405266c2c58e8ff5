package io.varve.worker.job;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs pieces of work one after another, however each ends. For one thread. */
final class SerialQueue {
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

  <T> CompletableFuture<T> take(Executor starter, Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> turn = last.thenComposeAsync(_ -> work.get(), starter);
    last = turn.handle((_, _) -> null);
    return turn;
  }
}

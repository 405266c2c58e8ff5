package io.varve.base;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs tasks one at a time, so that the state they share needs no lock. */
public interface Loop extends Executor, Clock {
  /** Runs a task on this loop after a delay. */
  void schedule(Duration delay, Runnable task);

  /** Continues on this loop when a future ends, one way or the other. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are handed on.
  default <T> void await(
      CompletableFuture<T> future, Consumer<T> onValue, Consumer<VarveException> onFailure) {
    future.whenComplete((value, failure) ->
        execute(() -> {
          if (failure == null) {
            onValue.accept(value);
          } else {
            onFailure.accept(VarveException.of(failure));
          }
        }));
  }
}

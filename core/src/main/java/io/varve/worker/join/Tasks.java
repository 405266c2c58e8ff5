package io.varve.worker.join;

import io.varve.base.VarveException;
import io.varve.worker.env.WorkerPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The steps of a large join wait for the pool, so they run on a virtual thread beside it. */
public final class Tasks {
  private Tasks() {}

  static <T> void forEach(WorkerPool pool, List<T> items, Consumer<T> step) {
    await(pool.forEach(items, step));
  }

  public static <T> T await(CompletableFuture<T> work) {
    try {
      return work.join();
    } catch (CompletionException failure) {
      throw VarveException.of(failure);
    }
  }

  public static CompletableFuture<Void> aside(Runnable steps) {
    return CompletableFuture.runAsync(steps, Thread::startVirtualThread);
  }
}

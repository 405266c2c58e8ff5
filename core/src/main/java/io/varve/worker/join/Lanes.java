package io.varve.worker.join;

import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.RowWriter;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Lends each running task something that one thread at a time may use, such as a writer. So there
 * are no more of those than threads, however many tasks there are.
 */
final class Lanes<T> {
  private final Supplier<T> maker;
  private final Consumer<T> ender;
  private final Deque<T> idle = new ConcurrentLinkedDeque<>();

  Lanes(Supplier<T> maker, Consumer<T> ender) {
    this.maker = maker;
    this.ender = ender;
  }

  static Lanes<RowWriter> of(Supplier<RowWriter> writers) {
    return new Lanes<>(writers, RowWriter::flush);
  }

  void use(Consumer<T> task) {
    T lane = Objects.requireNonNullElseGet(idle.poll(), maker);
    task.accept(lane);
    idle.push(lane);
  }

  /** Once all tasks have ended. */
  void end(WorkerPool pool) {
    Tasks.forEach(pool, List.copyOf(idle), ender);
    idle.clear();
  }
}

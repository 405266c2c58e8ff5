package io.varve.worker.job;

import io.varve.worker.env.Capacity;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import java.time.Duration;

/**
 * Where a worker runs the exports of tokens that may not write, one at a time. They get no thread,
 * memory or helper that another job could wait for.
 *
 * @param timeLimit for one attempt
 */
public record ReaderLane(WorkerPool thread, Duration timeLimit) {
  public static final Duration USUAL_TIME_LIMIT = Duration.ofMinutes(10);

  /** A query that cannot be divided must fit this thread's own memory. */
  WorkerContext confine(WorkerContext all) {
    Capacity capacity = all.capacity();
    return all.withJobsOn(
        thread, capacity.within(Long.MAX_VALUE, Long.MAX_VALUE, capacity.bytesPerThread() / 2));
  }
}

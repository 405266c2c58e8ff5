package io.varve.worker.join;

import io.varve.query.exec.Limits;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.ScratchFolder;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import java.util.function.BooleanSupplier;

/**
 * What a join may use of its worker.
 *
 * @param sideBytes for the side that one thread holds
 * @param bufferBytes for the rows that wait on one thread to be written or merged
 * @param share for a thread's scans
 * @param whole for the one query at a time that may take the memory set aside for that
 */
public record Room(
    WorkerPool pool,
    ScratchFolder scratch,
    long sideBytes,
    long bufferBytes,
    Limits share,
    Limits whole) {
  /** So that threads end at about the same time. */
  private static final int TASKS_A_THREAD = 4;

  /** How many tasks a step is best divided into. */
  int tasks() {
    return TASKS_A_THREAD * pool.width();
  }

  public static Room of(WorkerContext context, BooleanSupplier cancelled) {
    Capacity capacity = context.capacity();
    Limits share = capacity.threadLimits(cancelled);
    return new Room(
        context.jobs(),
        context.scratch(),
        share.maxBytes(),
        capacity.heldBytes(),
        share,
        capacity.queryLimits(cancelled));
  }
}

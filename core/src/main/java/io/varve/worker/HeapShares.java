package io.varve.worker;

import io.varve.base.Budget;
import io.varve.worker.env.Capacity;
import io.varve.worker.job.JobScheduler;
import io.varve.worker.merge.MergeScheduler;

/**
 * How a worker divides its {@link Budget budgets} among its threads and tasks.
 *
 * @param promptThreads for merges of new rows
 * @param heavyThreads how many other rewrites may run at once, of which one is never a job's
 * @param partBytes for the parts of outside replaces that wait for a thread
 */
record HeapShares(int promptThreads, int heavyThreads, Capacity capacity, long partBytes) {
  private static final int CORES_PER_PROMPT_THREAD = 8;

  /** A task keeps some of its inputs on the heap, and as much again of its plan. */
  private static final int HOLDINGS_PER_TASK = 2;

  /** A job's thread for each core, or as many as can each write outputs of the standard size. */
  static int affordableThreads(long heap, int cores) {
    return Math.clamp(fullSizeThreads(heap) - promptThreads(heap, cores) - 1, 1, cores);
  }

  /** With more threads than are affordable, outputs get smaller. */
  static HeapShares of(long heap, int cores, long jobThreads) {
    int prompt = promptThreads(heap, cores);
    int heavy = Math.clamp(jobThreads, 1, cores) + 1;
    int tasks =
        MergeScheduler.TASKS_PER_THREAD * (prompt + heavy)
            + JobScheduler.MAX_JOBS
            + JobScheduler.MAX_OF_READERS;
    Capacity capacity =
        Capacity.STANDARD.within(
            Budget.REWRITE_THREADS.ofHeap(heap) / (prompt + heavy),
            Budget.REWRITE_TASKS.ofHeap(heap) / tasks / HOLDINGS_PER_TASK,
            Budget.JOB_QUERIES.ofHeap(heap));
    return new HeapShares(prompt, heavy, capacity, Budget.OUTSIDE_PARTS.ofHeap(heap));
  }

  /** The heap of a worker whose merges take so many bytes. The rest of it would be for jobs. */
  static long heapForMerges(long bytes) {
    long percent = Budget.REWRITE_THREADS.ofHeap(100) + Budget.REWRITE_TASKS.ofHeap(100);
    return bytes / percent * 100;
  }

  private static int promptThreads(long heap, int cores) {
    long affordable = Math.max(1, fullSizeThreads(heap) / 4);
    return Math.clamp(cores / CORES_PER_PROMPT_THREAD, 1, Math.toIntExact(affordable)) + 1;
  }

  private static long fullSizeThreads(long heap) {
    return Budget.REWRITE_THREADS.ofHeap(heap) / Capacity.STANDARD.bytesPerThread();
  }
}

package io.varve.worker;

import io.varve.worker.env.Capacity;
import io.varve.worker.job.JobScheduler;
import io.varve.worker.merge.MergeScheduler;

/**
 * How a worker divides its heap, so that all it may do at once fits. What is left over is for the
 * timeline and the collector.
 *
 * @param promptThreads for merges of new rows
 * @param heavyThreads how many other rewrites may run at once, of which one is never a job's
 * @param partBytes for the parts of outside replaces that wait for a thread
 */
record HeapShares(int promptThreads, int heavyThreads, Capacity capacity, long partBytes) {
  private static final int THREADS_PERCENT = 55;
  private static final int TASKS_PERCENT = 10;
  private static final int QUERY_PERCENT = 12;
  private static final int PARTS_PERCENT = 12;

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
    int tasks = MergeScheduler.TASKS_PER_THREAD * (prompt + heavy) + JobScheduler.MAX_JOBS;
    Capacity capacity =
        Capacity.STANDARD.within(
            share(heap, THREADS_PERCENT) / (prompt + heavy),
            share(heap, TASKS_PERCENT) / tasks / HOLDINGS_PER_TASK,
            share(heap, QUERY_PERCENT));
    return new HeapShares(prompt, heavy, capacity, share(heap, PARTS_PERCENT));
  }

  private static int promptThreads(long heap, int cores) {
    long affordable = Math.max(1, fullSizeThreads(heap) / 4);
    return Math.clamp(cores / CORES_PER_PROMPT_THREAD, 1, Math.toIntExact(affordable)) + 1;
  }

  private static long fullSizeThreads(long heap) {
    return share(heap, THREADS_PERCENT) / Capacity.STANDARD.bytesPerThread();
  }

  private static long share(long heap, int percent) {
    return heap / 100 * percent;
  }
}

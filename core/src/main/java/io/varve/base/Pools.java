package io.varve.base;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Thread pools whose threads have names, and don't keep a process alive. */
public final class Pools {
  public static final int CORES = Runtime.getRuntime().availableProcessors();

  private static final Duration PROMPT_SLICE = Duration.ofMillis(1);

  private static final int PATIENT_NICENESS = 5;
  private static final int YIELDING_NICENESS = 10;

  private Pools() {}

  public static ExecutorService fixed(String name, int threads) {
    return Executors.newFixedThreadPool(Math.max(1, threads), named(name));
  }

  /** A pool for work that a query is waiting for. See {@link TimeSlices}. */
  public static ExecutorService prompt(String name, int threads) {
    return Executors.newFixedThreadPool(
        Math.max(1, threads), TimeSlices.of(PROMPT_SLICE, named(name)));
  }

  /** A pool for work that nothing urgent waits for. */
  public static ExecutorService patient(String name, int threads) {
    return Executors.newFixedThreadPool(
        Math.max(1, threads), TimeSlices.nice(PATIENT_NICENESS, named(name)));
  }

  /** A pool that gives way to its own node's other threads, even where those are patient. */
  public static ExecutorService yielding(String name, int threads) {
    return Executors.newFixedThreadPool(
        Math.max(1, threads), TimeSlices.nice(YIELDING_NICENESS, named(name)));
  }

  /** A pool that grows as needed, for work whose callers already bound it. */
  public static ExecutorService growing(String name) {
    return Executors.newCachedThreadPool(named(name));
  }

  /** Like {@link #growing}, but it gives way as {@link #yielding} does. */
  public static ExecutorService growingYielding(String name) {
    return Executors.newCachedThreadPool(TimeSlices.nice(YIELDING_NICENESS, named(name)));
  }

  /** Like {@link #growing}, for work that a query is waiting for. */
  public static ExecutorService growingPrompt(String name) {
    return Executors.newCachedThreadPool(TimeSlices.of(PROMPT_SLICE, named(name)));
  }

  public static ThreadFactory named(String name) {
    return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
  }
}

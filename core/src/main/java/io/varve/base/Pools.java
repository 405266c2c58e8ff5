package io.varve.base;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Thread pools whose threads have names, and don't keep a process alive. */
public final class Pools {
  public static final int CORES = Runtime.getRuntime().availableProcessors();

  private Pools() {}

  public static ExecutorService fixed(String name, int threads) {
    return Executors.newFixedThreadPool(
        Math.max(1, threads), Thread.ofPlatform().name(name + "-", 0).daemon().factory());
  }
}

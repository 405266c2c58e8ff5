package io.varve.base;

/** Arithmetic on short arrays of counts. */
public final class Counts {
  private Counts() {}

  /** Adds to each count those before it, on this thread. */
  public static void accumulate(int[] counts) {
    for (int i = 1; i < counts.length; i++) {
      counts[i] += counts[i - 1];
    }
  }
}

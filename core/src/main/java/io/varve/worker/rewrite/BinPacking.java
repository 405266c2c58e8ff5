package io.varve.worker.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Groups small pieces of work, so that they share a thread, an object or a command. */
public final class BinPacking {
  private BinPacking() {}

  /** Groups neighbours up to a total weight. A heavier item stands alone. */
  public static <T> List<List<T>> of(List<T> items, ToLongFunction<T> weight, long limit) {
    List<List<T>> batches = new ArrayList<>();
    long total = 0;
    for (T item : items) {
      long own = weight.applyAsLong(item);
      if (batches.isEmpty() || total + own > limit) {
        batches.add(new ArrayList<>());
        total = 0;
      }
      batches.getLast().add(item);
      total += own;
    }
    return batches;
  }
}

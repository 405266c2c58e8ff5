package io.varve.bench.workload;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A weighted choice among 0 to n - 1 that costs one table lookup (Walker's alias method). */
public final class Distribution {
  private static final int COIN_BITS = 24;

  /** A column stands for itself if the coin is below this. */
  private final int[] keep;

  private final int[] alias;

  private Distribution(double[] weights) {
    int size = weights.length;
    double mean = Arrays.stream(weights).sum() / size;
    double[] fill = Arrays.stream(weights).map(weight -> weight / mean).toArray();
    keep = new int[size];
    alias = IntStream.range(0, size).toArray();
    IntArrayList under = new IntArrayList();
    IntArrayList over = new IntArrayList();
    for (int i = 0; i < size; i++) {
      (fill[i] < 1 ? under : over).push(i);
    }
    while (!under.isEmpty() && !over.isEmpty()) {
      int small = under.popInt();
      int large = over.popInt();
      keep[small] = (int) Math.ceil(Math.scalb((float) fill[small], COIN_BITS));
      alias[small] = large;
      fill[large] -= 1 - fill[small];
      (fill[large] < 1 ? under : over).push(large);
    }
  }

  public static Distribution weighted(double... weights) {
    return new Distribution(weights);
  }

  /** Zipf's law, with 0 the most frequent. An exponent of 0 is uniform. */
  public static Distribution zipf(int size, double exponent) {
    return new Distribution(
        IntStream.rangeClosed(1, size).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray());
  }

  public int size() {
    return keep.length;
  }

  /** The choice that these 64 random bits stand for. */
  public int draw(long bits) {
    int column = (int) (((bits >>> 32) * keep.length) >>> 32);
    int coin = (int) bits & ((1 << COIN_BITS) - 1);
    // Without a branch, which no processor could predict.
    int kept = (coin - keep[column]) >> 31;
    return (column & kept) | (alias[column] & ~kept);
  }
}

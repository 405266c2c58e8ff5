package io.varve.bench.check;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Counts and sums over any range of places in a {@link SeriesTable}, of the events below a mark
 * that only moves forward. Each level of a wide tree adds up blocks of the level below. There are
 * more steps than cells, so this suits better than a Fenwick tree: a step touches few nodes.
 */
final class Sweep {
  private static final int BLOCK_BITS = 4;
  private static final int BLOCK_MASK = (1 << BLOCK_BITS) - 1;

  private final Folds folds;
  private final int[] places;

  /**
   * The live rows that backfills set to 0, each as {@code mark << 32 | nth}, in ascending order.
   */
  private final long[] zeroings;

  /** The same for the history of folds. */
  private final long[] foldZeroings;

  /** For each level, each node's count followed by its sum. */
  private final long[][] levels;

  private int nextStep;
  private int nextZeroing;
  private int nextFoldZeroing;

  Sweep(SeriesTable table, Edge edge) {
    folds = table.folds;
    places = table.foldPlaces;
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(table.places());
    levels = new long[Math.max(1, Math.ceilDiv(bits, BLOCK_BITS))][];
    Arrays.setAll(levels, level -> new long[2 * ((table.places() >> (level * BLOCK_BITS)) + 1)]);
    for (int fold = 0; fold < folds.size(); fold++) {
      levels[0][2 * places[fold]] = folds.counts.getLong(fold);
      levels[0][2 * places[fold] + 1] = folds.sums.getLong(fold);
    }
    for (int level = 1; level < levels.length; level++) {
      long[] below = levels[level - 1];
      for (int at = 0; at < below.length; at++) {
        levels[level][(at >> (BLOCK_BITS + 1) << 1) + (at & 1)] += below[at];
      }
    }
    zeroings =
        inOrder(
            IntStream.range(0, folds.flaggedLive.size()),
            nth ->
                edge.zeroedAt(
                    folds.flaggedLive.get(nth).index(), folds.flaggedLive.get(nth).time()));
    // A backfill reads all of history, so the first index stands for any.
    foldZeroings =
        inOrder(
            IntStream.range(0, folds.size()).filter(fold -> folds.flagged.getLong(fold) > 0),
            fold -> edge.zeroedAt(0, folds.times.getLong(fold)));
  }

  private static long[] inOrder(IntStream some, IntUnaryOperator marks) {
    return some.mapToLong(nth -> (long) marks.applyAsInt(nth) << 32 | nth)
        .filter(zeroing -> zeroing >>> 32 != Integer.MAX_VALUE)
        .sorted()
        .toArray();
  }

  void advanceTo(int mark) {
    while (nextStep < folds.stepIndexes.size() && folds.stepIndexes.getInt(nextStep) < mark) {
      int step = nextStep++;
      add(
          folds.stepFolds.getInt(step),
          folds.stepCounts.getInt(step),
          folds.stepSums.getLong(step));
    }
    while (nextZeroing < zeroings.length && zeroings[nextZeroing] >>> 32 <= mark) {
      Folds.Flagged row = folds.flaggedLive.get((int) zeroings[nextZeroing++]);
      add(row.fold(), 0, -row.measure());
    }
    while (nextFoldZeroing < foldZeroings.length && foldZeroings[nextFoldZeroing] >>> 32 <= mark) {
      int fold = (int) foldZeroings[nextFoldZeroing++];
      add(fold, 0, -folds.flagged.getLong(fold));
    }
  }

  long count(int from, int to) {
    return total(from, to, 0);
  }

  long sum(int from, int to) {
    return total(from, to, 1);
  }

  /** Takes the ends that do not fill a block at each level, and leaves the rest to the next. */
  private long total(int from, int to, int field) {
    long total = 0;
    for (int level = 0; from < to; level++, from >>= BLOCK_BITS, to >>= BLOCK_BITS) {
      while (from < to && (from & BLOCK_MASK) != 0) {
        total += levels[level][2 * from++ + field];
      }
      while (from < to && (to & BLOCK_MASK) != 0) {
        total += levels[level][2 * --to + field];
      }
    }
    return total;
  }

  private void add(int fold, long count, long sum) {
    int node = places[fold];
    for (long[] level : levels) {
      level[2 * node] += count;
      level[2 * node + 1] += sum;
      node >>= BLOCK_BITS;
    }
  }
}

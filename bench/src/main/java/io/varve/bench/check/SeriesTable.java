package io.varve.bench.check;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * A shard's folds laid out for one query shape. A <i>series</i> is the rows that agree on all of
 * the shape's filter and group values. Folds are placed by series and then by time, so that each
 * cell of any answer is one range of places.
 */
final class SeriesTable {
  private static final int FOLD_BITS = 29;

  final Folds folds;

  /** Each fold's place. */
  final int[] foldPlaces;

  /** Each series' filter and group values as the digits of one number, in ascending order. */
  private final long[] codes;

  private final int[] starts;
  private final long[] totals;
  private final long[] times;
  private final int[] foldsByPlace;
  private final long groupSpace;

  SeriesTable(Folds folds) {
    this.folds = folds;
    groupSpace = folds.groupSpace;
    Long2IntOpenHashMap sizes = new Long2IntOpenHashMap(folds.size());
    folds.codes.forEach(code -> sizes.addTo(code, 1));
    codes = sizes.keySet().toLongArray();
    Arrays.sort(codes);
    starts = new int[codes.length + 1];
    for (int series = 0; series < codes.length; series++) {
      starts[series + 1] = starts[series] + sizes.put(codes[series], series);
    }
    foldPlaces = new int[folds.size()];
    foldsByPlace = new int[folds.size()];
    times = new long[folds.size()];
    totals = new long[codes.length];
    placeInOrderOfTime(sizes);
  }

  private void placeInOrderOfTime(Long2IntOpenHashMap seriesOfCode) {
    long[] sums = folds.sums.toLongArray();
    for (int step = 0; step < folds.stepFolds.size(); step++) {
      sums[folds.stepFolds.getInt(step)] += folds.stepSums.getLong(step);
    }
    long earliest = folds.times.longStream().min().orElse(0);
    int[] next = starts.clone();
    for (int fold = 0; fold < folds.size(); fold++) {
      int series = seriesOfCode.get(folds.codes.getLong(fold));
      totals[series] += sums[fold];
      times[next[series]++] = (folds.times.getLong(fold) - earliest) << FOLD_BITS | fold;
    }
    for (int series = 0; series < codes.length; series++) {
      Arrays.sort(times, starts[series], starts[series + 1]);
    }
    for (int place = 0; place < times.length; place++) {
      int fold = (int) (times[place] & ((1 << FOLD_BITS) - 1));
      foldPlaces[fold] = place;
      foldsByPlace[place] = fold;
      times[place] = earliest + (times[place] >>> FOLD_BITS);
    }
  }

  int places() {
    return times.length;
  }

  int foldAt(int place) {
    return foldsByPlace[place];
  }

  /** The first series of this filter or of a later one. */
  int first(long filter) {
    int found = Arrays.binarySearch(codes, filter * groupSpace);
    return found >= 0 ? found : -found - 1;
  }

  /** The series of a filter's group among these series, or a negative number if it has no rows. */
  int find(int first, int end, long filter, long group) {
    return Arrays.binarySearch(codes, first, end, filter * groupSpace + group);
  }

  long group(int series) {
    return codes[series] % groupSpace;
  }

  /** The sum of a whole series, which no cell of it can exceed. */
  long total(int series) {
    return totals[series];
  }

  /** The place after a series' last. */
  int end(int series) {
    return starts[series + 1];
  }

  /** The place of a series' first fold at or after this time. */
  int place(int series, long time) {
    int low = starts[series];
    int high = starts[series + 1];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

package io.varve.segment;

import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A batch's rows, grouped by time bucket and dimensions through a sort, ready to aggregate. */
final class Grouping {
  private final RowBatch batch;
  private final long grain;
  private final List<Integer> groupedBy;
  private final List<Vector> keys;
  private final int[] order;

  /** Where each group starts in {@link #order}, and then the row count. */
  private final int[] starts;

  /** Groups a batch, given its times as counts of grains since the epoch. */
  Grouping(RowBatch batch, long grain, Vector grains, List<Integer> groupedBy) {
    this.batch = batch;
    this.grain = grain;
    this.groupedBy = groupedBy;
    keys = groupedBy.stream().map(column -> column == 0 ? grains : batch.column(column)).toList();
    RowSorter.Groups groups = RowSorter.group(keys, batch.rows());
    order = groups.order();
    starts = groups.starts();
  }

  int groups() {
    return starts.length - 1;
  }

  /**
   * Groups to raw rows, for a query on one key, if keys are asked for as often as they occur. With
   * skew this is small even when most rows, those of the rare keys, are groups of their own.
   */
  double weightedShrink() {
    Vector key = keys.getFirst();
    double rolled = 0;
    double raw = 0;
    for (int first = 0, next = 1; first < groups(); next++) {
      if (next == groups() || !key.same(order[starts[first]], order[starts[next]])) {
        double rows = starts[next] - starts[first];
        rolled += rows * (next - first);
        raw += rows * rows;
        first = next;
      }
    }
    return rolled / raw;
  }

  /** Aggregates the measures, leaving out any whose sum would not be exact. */
  RollupRows aggregate(List<Integer> measures) {
    int[] firstRows = IntStream.range(0, groups()).map(group -> order[starts[group]]).toArray();
    long[] sizes =
        IntStream.range(0, groups())
            .mapToLong(group -> starts[group + 1] - starts[group])
            .toArray();
    Vector rowCounts = Vector.of(ColumnType.LONG, sizes);
    List<Vector> lanes = new ArrayList<>();
    keys.forEach(key -> lanes.add(key.take(firstRows)));
    lanes.add(rowCounts);
    List<Integer> kept = new ArrayList<>();
    for (int measure : measures) {
      Totals totals = new Totals(batch.column(measure), groups());
      if (totals.addUp(order, starts)) {
        kept.add(measure);
        lanes.addAll(totals.lanes(rowCounts));
      }
    }
    return new RollupRows(RollupShape.of(grain, groupedBy, kept), lanes);
  }

  /** One measure's count, sum, min and max in each group. */
  private static final class Totals {
    private final Vector measure;
    private final long[] counts;
    private final long[] sums;
    private final long[] mins;
    private final long[] maxes;
    private final boolean[] empty;

    Totals(Vector measure, int groups) {
      this.measure = measure;
      counts = new long[groups];
      sums = new long[groups];
      mins = new long[groups];
      maxes = new long[groups];
      empty = new boolean[groups];
    }

    /** Returns false if a sum overflows. */
    boolean addUp(int[] order, int[] starts) {
      for (int group = 0; group < counts.length; group++) {
        if (measure.type() == ColumnType.DOUBLE) {
          addDoubles(group, order, starts[group], starts[group + 1]);
        } else if (!addLongs(group, order, starts[group], starts[group + 1])) {
          return false;
        }
      }
      return true;
    }

    private boolean addLongs(int group, int[] order, int from, int to) {
      long[] values = measure.values();
      long count = 0;
      long sum = 0;
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      long overflows = 0;
      for (int i = from; i < to; i++) {
        if (!measure.isNull(order[i])) {
          long value = values[order[i]];
          long next = sum + value;
          overflows |= (sum ^ next) & (value ^ next);
          sum = next;
          min = Math.min(min, value);
          max = Math.max(max, value);
          count++;
        }
      }
      set(group, count, sum, min, max);
      return overflows >= 0;
    }

    private void addDoubles(int group, int[] order, int from, int to) {
      long count = 0;
      double sum = 0;
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int i = from; i < to; i++) {
        if (!measure.isNull(order[i])) {
          long bits = measure.values()[order[i]];
          sum += Double.longBitsToDouble(bits);
          min = Math.min(min, RowSorter.ordinalOfDouble(bits));
          max = Math.max(max, RowSorter.ordinalOfDouble(bits));
          count++;
        }
      }
      set(
          group,
          count,
          Double.doubleToLongBits(sum),
          RowSorter.ordinalOfDouble(min),
          RowSorter.ordinalOfDouble(max));
    }

    private void set(int group, long count, long sum, long min, long max) {
      empty[group] = count == 0;
      if (count > 0) {
        counts[group] = count;
        sums[group] = sum;
        mins[group] = min;
        maxes[group] = max;
      }
    }

    List<Vector> lanes(Vector rowCounts) {
      Vector present = measure.nulls() == null ? rowCounts : Vector.of(ColumnType.LONG, counts);
      return List.of(present, lane(sums), lane(mins), lane(maxes));
    }

    private Vector lane(long[] values) {
      return new Vector(measure.type(), values, empty, Dictionary.EMPTY);
    }
  }
}

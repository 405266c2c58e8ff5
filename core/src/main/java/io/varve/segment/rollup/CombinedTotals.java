package io.varve.segment.rollup;

import io.varve.schema.ColumnType;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowSorter;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One aggregate of a finer rollup in each group: its sum, or the least or greatest of extremes. */
final class CombinedTotals implements Totals {
  private enum Way {
    SUM(0),
    MIN(Long.MAX_VALUE),
    MAX(Long.MIN_VALUE);

    /** It changes no result. */
    final long neutral;

    Way(long neutral) {
      this.neutral = neutral;
    }
  }

  private final ColumnType type;
  private final boolean nullable;
  private final Way way;

  /** Whether the values are doubles that are kept as their ordinals. */
  private final boolean ordinals;

  private long[] open = {};

  /** Whether each open group has a value. It is kept only if some row has none. */
  private boolean[] filled = {};

  private final List<long[]> finished = new ArrayList<>();
  private final List<boolean[]> finishedNulls = new ArrayList<>();
  private long overflows;

  CombinedTotals(Rollup source, int column) {
    type = source.type(column);
    nullable = source.hasNulls(column);
    int measure = RollupRows.measureOf(column);
    way =
        column == Rollup.minOf(measure)
            ? Way.MIN
            : column == Rollup.maxOf(measure) ? Way.MAX : Way.SUM;
    ordinals = type == ColumnType.DOUBLE && way != Way.SUM;
  }

  @Override
  public int bytesPerOpenGroup() {
    return Long.BYTES + 1;
  }

  @Override
  public int bytesPerFinishedGroup() {
    return Long.BYTES + 2;
  }

  @Override
  public boolean isExact() {
    return overflows >= 0;
  }

  @Override
  public void grow(int capacity) {
    int old = open.length;
    open = Arrays.copyOf(open, capacity);
    Arrays.fill(open, old, capacity, way.neutral);
    filled = Arrays.copyOf(filled, nullable ? capacity : 0);
  }

  @Override
  public void add(Chunk chunk, RowGroups found) {
    int[] groups = found.expanded();
    long[] values = chunk.values;
    for (int row = 0; ordinals && row < chunk.size; row++) {
      values[row] = RowSorter.ordinalOfDouble(values[row]);
    }
    for (int row = 0; nullable && row < chunk.size; row++) {
      filled[groups[row]] |= !chunk.isNull(row);
      values[row] = chunk.isNull(row) ? way.neutral : values[row];
    }
    if (way != Way.SUM) {
      addExtremes(values, chunk.size, groups, way == Way.MIN ? 0 : -1);
    } else if (type == ColumnType.DOUBLE) {
      addDoubles(values, chunk.size, groups);
    } else {
      addLongs(values, chunk.size, groups);
    }
  }

  /** A {@code turn} of -1 keeps the greatest. New extremes come by chance, so it has no branch. */
  private void addExtremes(long[] values, int count, int[] groups, long turn) {
    long[] totals = open;
    for (int row = 0; row < count; row++) {
      long known = totals[groups[row]];
      long value = values[row];
      long gap = value - known;
      // The gap's sign, set right where the gap overflows.
      long less = (gap ^ ((value ^ known) & (gap ^ value))) >> (Long.SIZE - 1);
      totals[groups[row]] = known + (gap & (less ^ turn));
    }
  }

  private void addLongs(long[] values, int count, int[] groups) {
    long[] totals = open;
    long overflowed = 0;
    for (int row = 0; row < count; row++) {
      long before = totals[groups[row]];
      long sum = before + values[row];
      overflowed |= (before ^ sum) & (values[row] ^ sum);
      totals[groups[row]] = sum;
    }
    overflows |= overflowed;
  }

  private void addDoubles(long[] values, int count, int[] groups) {
    for (int row = 0; row < count; row++) {
      open[groups[row]] =
          Double.doubleToLongBits(
              Double.longBitsToDouble(open[groups[row]]) + Double.longBitsToDouble(values[row]));
    }
  }

  @Override
  public void finish(int[] order) {
    long[] values = Vector.take(open, order);
    for (int group = 0; ordinals && group < order.length; group++) {
      values[group] = RowSorter.ordinalOfDouble(values[group]);
    }
    if (nullable) {
      boolean[] nulls = new boolean[order.length];
      for (int group = 0; group < order.length; group++) {
        nulls[group] = !filled[order[group]];
        values[group] = nulls[group] ? 0 : values[group];
      }
      finishedNulls.add(nulls);
      Arrays.fill(filled, 0, order.length, false);
    }
    finished.add(values);
    Arrays.fill(open, 0, order.length, way.neutral);
  }

  /** Just one. */
  @Override
  public List<Vector> lanes(Vector rowCounts) {
    long[] values = RollupAggregator.join(finished);
    boolean[] nulls = new boolean[nullable ? values.length : 0];
    int at = 0;
    for (boolean[] piece : finishedNulls) {
      System.arraycopy(piece, 0, nulls, at, piece.length);
      at += piece.length;
    }
    return List.of(new Vector(type, values, nulls, Dictionary.EMPTY));
  }
}

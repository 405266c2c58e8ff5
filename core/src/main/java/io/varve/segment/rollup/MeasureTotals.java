package io.varve.segment.rollup;

import io.varve.schema.ColumnType;
import io.varve.segment.column.Block;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowSorter;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One measure's count and sum, and maybe its extremes, in each group of a {@link RollupAggregator}.
 */
final class MeasureTotals implements Totals {
  private static final int SUM = 0;
  private static final int MIN = 1;
  private static final int MAX = 2;
  private static final int COUNT = 3;
  private static final int FIGURES = 4;

  private static final long MODEST_LIMIT = Long.MAX_VALUE / 2;

  private final ColumnType type;
  private final boolean nullable;

  /** Whether it has only longs, so small that no sum or difference of them can overflow. */
  private final boolean modest;

  private final boolean extremes;

  /** How many figures an open group has. With its sum alone, four times as many fit the cache. */
  private final int stride;

  /** The figures of the groups that may still grow. A double's min and max are ordinals. */
  private long[] open = {};

  /** For each figure, its values in the finished groups, in pieces. */
  private final List<List<long[]>> finished = new ArrayList<>();

  private long overflows;

  MeasureTotals(Block block, int measure, boolean extremes) {
    this.extremes = extremes;
    type = block.type(measure);
    nullable = block.hasNulls(measure);
    long most = MODEST_LIMIT / block.rows();
    modest =
        type == ColumnType.LONG
            && !nullable
            && -most <= block.min(measure)
            && block.max(measure) <= most;
    stride = modest && !extremes ? 1 : FIGURES;
    // Without nulls, the count is the group's size.
    for (int figure = 0; figure < Math.min(stride, nullable ? FIGURES : COUNT); figure++) {
      finished.add(new ArrayList<>());
    }
  }

  @Override
  public int bytesPerOpenGroup() {
    return stride * Long.BYTES;
  }

  @Override
  public int bytesPerFinishedGroup() {
    return finished.size() * Long.BYTES + 1;
  }

  @Override
  public boolean isExact() {
    return overflows >= 0;
  }

  @Override
  public void grow(int capacity) {
    int old = open.length / stride;
    open = Arrays.copyOf(open, capacity * stride);
    reset(old, capacity);
  }

  private void reset(int from, int to) {
    if (stride == 1) {
      Arrays.fill(open, from, to, 0);
      return;
    }
    for (int at = from * FIGURES; at < to * FIGURES; at += FIGURES) {
      open[at + SUM] = 0;
      open[at + MIN] = modest ? MODEST_LIMIT : Long.MAX_VALUE;
      open[at + MAX] = modest ? -MODEST_LIMIT : Long.MIN_VALUE;
      open[at + COUNT] = 0;
    }
  }

  @Override
  public void add(Chunk chunk, RowGroups found) {
    if (!modest) {
      addCarefully(chunk, found.expanded());
    } else if (stride == 1) {
      addSums(chunk.values, chunk.size, found);
    } else if (found.runs > 0) {
      addRuns(chunk.values, found);
    } else {
      addModest(chunk.values, chunk.size, found.ofRow);
    }
  }

  private void addSums(long[] values, int count, RowGroups found) {
    long[] sums = open;
    for (int run = 0, start = 0; run < found.runs; start = found.ends[run++]) {
      long sum = 0;
      for (int row = start, end = found.ends[run]; row < end; row++) {
        sum += values[row];
      }
      sums[found.first + run] += sum;
    }
    if (found.runs == 0) {
      int[] groups = found.ofRow;
      for (int row = 0; row < count; row++) {
        sums[groups[row]] += values[row];
      }
    }
  }

  private void addRuns(long[] values, RowGroups found) {
    for (int run = 0, start = 0; run < found.runs; start = found.ends[run++]) {
      int at = (found.first + run) * FIGURES;
      long sum = open[at + SUM];
      long min = open[at + MIN];
      long max = open[at + MAX];
      for (int row = start, end = found.ends[run]; row < end; row++) {
        sum += values[row];
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
      open[at + SUM] = sum;
      open[at + MIN] = min;
      open[at + MAX] = max;
    }
  }

  private void addModest(long[] values, int count, int[] groups) {
    long[] figures = open;
    for (int row = 0; row < count; row++) {
      int at = groups[row] * FIGURES;
      long value = values[row];
      figures[at + SUM] += value;
      // In small groups a new extreme is a matter of chance, so no branch may depend on it.
      long above = figures[at + MIN] - value;
      long below = value - figures[at + MAX];
      figures[at + MIN] = value + (above & above >> (Long.SIZE - 1));
      figures[at + MAX] = value - (below & below >> (Long.SIZE - 1));
    }
  }

  private void addCarefully(Chunk chunk, int[] groups) {
    if (type == ColumnType.DOUBLE) {
      addDoubles(chunk, groups);
    } else {
      addLongs(chunk, groups);
    }
    for (int row = 0; nullable && row < chunk.size; row++) {
      open[groups[row] * FIGURES + COUNT] += chunk.isNull(row) ? 0 : 1;
    }
  }

  private void addLongs(Chunk chunk, int[] groups) {
    long[] values = chunk.values;
    long[] figures = open;
    long overflowed = 0;
    for (int row = 0; row < chunk.size; row++) {
      if (!chunk.isNull(row)) {
        int at = groups[row] * FIGURES;
        long value = values[row];
        long before = figures[at + SUM];
        long sum = before + value;
        overflowed |= (before ^ sum) & (value ^ sum);
        figures[at + SUM] = sum;
        figures[at + MIN] = Math.min(figures[at + MIN], value);
        figures[at + MAX] = Math.max(figures[at + MAX], value);
      }
    }
    overflows |= overflowed;
  }

  private void addDoubles(Chunk chunk, int[] groups) {
    for (int row = 0; row < chunk.size; row++) {
      if (!chunk.isNull(row)) {
        int at = groups[row] * FIGURES;
        long bits = chunk.values[row];
        open[at + SUM] =
            Double.doubleToLongBits(
                Double.longBitsToDouble(open[at + SUM]) + Double.longBitsToDouble(bits));
        open[at + MIN] = Math.min(open[at + MIN], RowSorter.ordinalOfDouble(bits));
        open[at + MAX] = Math.max(open[at + MAX], RowSorter.ordinalOfDouble(bits));
      }
    }
  }

  @Override
  public void finish(int[] order) {
    for (int figure = 0; figure < finished.size(); figure++) {
      long[] values = new long[order.length];
      for (int i = 0; i < order.length; i++) {
        values[i] = open[order[i] * stride + figure];
      }
      if (type == ColumnType.DOUBLE && (figure == MIN || figure == MAX)) {
        Arrays.setAll(values, i -> RowSorter.ordinalOfDouble(values[i]));
      }
      finished.get(figure).add(values);
    }
    reset(0, order.length);
  }

  /** The count and the sum, and then any min and max. */
  @Override
  public List<Vector> lanes(Vector rowCounts) {
    Vector counts =
        nullable
            ? Vector.of(ColumnType.LONG, RollupAggregator.join(finished.get(COUNT)))
            : rowCounts;
    boolean[] empty = new boolean[nullable ? counts.values().length : 0];
    for (int group = 0; group < empty.length; group++) {
      empty[group] = counts.values()[group] == 0;
    }
    List<Vector> lanes = new ArrayList<>(List.of(counts));
    for (int figure = SUM; figure <= (extremes ? MAX : SUM); figure++) {
      long[] values = RollupAggregator.join(finished.get(figure));
      for (int group = 0; group < empty.length; group++) {
        values[group] = empty[group] ? 0 : values[group];
      }
      lanes.add(new Vector(type, values, empty, Dictionary.EMPTY));
    }
    return lanes;
  }
}

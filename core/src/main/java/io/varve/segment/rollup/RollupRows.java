package io.varve.segment.rollup;

import io.varve.schema.Slots;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A computed rollup on the heap, with its columns in {@link RollupShape#laneOf} order. */
public record RollupRows(RollupShape shape, List<Vector> lanes) {
  /**
   * Rolls up some raw rows, or those of a finer rollup that has the shape's columns. Null if that
   * takes more rows or heap than given, or a sum does not fit.
   *
   * @param ranges ascending {@link RowRange ranges}, at least one, of which no two share a key
   */
  public static @Nullable RollupRows of(
      RollupShape shape, Block source, long[] ranges, long maxRows, long maxBytes) {
    int groups = shape.groupedBy().size();
    List<Integer> aggregates = shape.columns().subList(groups, shape.lanes());
    List<Integer> measures = source instanceof Rollup ? aggregates : shape.measures();
    RollupAggregator.Lanes all;
    try {
      RollupAggregator grouping =
          new RollupAggregator(
              source,
              shape.grainMillis(),
              shape.groupedBy(),
              measures,
              shape.hasExtremes(),
              new HeapBudget(maxBytes));
      if (!grouping.addUp(ranges, maxRows)) {
        return null;
      }
      all = grouping.lanes();
    } catch (HeapBudget.Exceeded _) {
      return null;
    }
    if (!all.measures().equals(measures)) {
      return null;
    }
    List<Vector> lanes = new ArrayList<>(all.vectors());
    if (source instanceof Rollup) {
      lanes.remove(groups); // The groups' sizes count finer groups, and not rows.
    }
    return Samples.thinned(new RollupRows(shape, lanes));
  }

  /** The measure that an aggregate's column is of. */
  static int measureOf(int column) {
    return (column - Rollup.countOf(0)) / (Rollup.countOf(1) - Rollup.countOf(0));
  }

  public int rows() {
    return lanes.getFirst().values().length;
  }

  /** The groups whose values in one lane lie in some slots. */
  public RollupRows inSlots(int lane, long wanted) {
    byte[] slots = RowBatch.of(rows(), lanes).slots(lane);
    int[] kept =
        IntStream.range(0, slots.length)
            .filter(row -> Slots.contains(wanted, slots[row]))
            .toArray();
    return new RollupRows(shape, lanes.stream().map(each -> each.take(kept)).toList());
  }
}

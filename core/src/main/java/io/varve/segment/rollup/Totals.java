package io.varve.segment.rollup;

import io.varve.segment.column.Chunk;
import io.varve.segment.column.Vector;
import java.util.List;

/** What a {@link RollupAggregator} keeps of one column for each group. */
sealed interface Totals permits MeasureTotals, CombinedTotals {
  int bytesPerOpenGroup();

  int bytesPerFinishedGroup();

  /** Whether no sum has overflowed. */
  boolean isExact();

  /** Makes room for so many open groups. */
  void grow(int capacity);

  /** It may change the chunk's values. */
  void add(Chunk chunk, RowGroups found);

  /** Finishes all open groups, in an order. */
  void finish(int[] order);

  /** The figures of the finished groups. It may be asked once. */
  List<Vector> lanes(Vector rowCounts);
}

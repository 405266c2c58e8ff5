package io.varve.segment;

import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import io.varve.segment.rollup.HeapRollup;
import io.varve.segment.rollup.RollupChooser;
import java.util.ArrayList;
import java.util.List;

/** A batch with rollups on the heap, for rows that will be gone before encoding them would pay. */
public final class RolledBatch extends RowsWithRollups {
  private final long rollupBytes;

  /** Rolls up the result of {@link RowBatch#sorted}, which holds rows of one bucket. */
  public RolledBatch(TableSchema schema, RowBatch sorted) {
    List<HeapRollup> rollups =
        RollupChooser.chooseForHeap(schema, withSortedDimensions(schema, sorted)).stream()
            .map(rollup -> new HeapRollup(rollup, sorted.width()))
            .toList();
    super(sorted, rollups);
    rollupBytes = rollups.stream().mapToLong(HeapRollup::heapBytes).sum();
  }

  /** A rollup is sorted by its dimensions, so their codes must ascend with their strings. */
  private static RowBatch withSortedDimensions(TableSchema schema, RowBatch batch) {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < batch.width(); column++) {
      columns.add(batch.column(column));
    }
    schema.projections().stream()
        .flatMap(projection -> projection.dimensions().stream())
        .distinct()
        .filter(name -> !schema.clusterBy().contains(name))
        .map(schema::indexOf)
        .forEach(column -> columns.set(column, batch.column(column).withSortedDictionary()));
    return batch.withColumns(columns);
  }

  /** About what the rollups add to the batch's own memory. */
  public long rollupBytes() {
    return rollupBytes;
  }
}

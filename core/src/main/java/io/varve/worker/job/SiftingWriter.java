package io.varve.worker.job;

import io.varve.base.Interval;
import io.varve.cluster.ErasedRows;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.TableView;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.ReplaceWriter;
import io.varve.worker.rewrite.RowWriter;

/** Writes the result of a REPLACE's query, without the rows that its table has erased. */
final class SiftingWriter implements RowWriter {
  private final ErasedRows erased;
  private final ReplaceWriter writer;

  SiftingWriter(TableView table, Interval interval, long maxHeldBytes, Packer packer) {
    erased = ErasedRows.of(table);
    writer = new ReplaceWriter(table.schema(), interval, maxHeldBytes, packer);
  }

  void add(RowBatch batch) {
    writer.add(erased.dropFromReplace(batch));
  }

  void add(BlockView rows, long heapBytes) {
    writer.add(erased.dropFromReplace(rows), heapBytes);
  }

  @Override
  public void addPacked(RowBatch batch) {
    writer.addPacked(erased.dropFromReplace(batch));
  }

  @Override
  public void flush() {
    writer.flush();
  }
}

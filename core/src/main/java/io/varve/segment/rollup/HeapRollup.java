package io.varve.segment.rollup;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Touches;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A rollup that is read as it was computed: a batch with a column for each lane. */
public final class HeapRollup implements Rollup {
  private final RollupShape shape;
  private final RowBatch lanes;
  private final int width;

  public HeapRollup(RollupRows rollup, int width) {
    this.width = width;
    shape = rollup.shape();
    List<Vector> columns = new ArrayList<>(rollup.lanes());
    int time = shape.laneOf(0);
    long[] starts = columns.get(time).values().clone();
    Arrays.setAll(starts, row -> starts[row] * shape.grainMillis());
    columns.set(time, Vector.of(ColumnType.TIMESTAMP, starts));
    lanes = RowBatch.sortedByFirst(shape.groupedBy().size(), columns);
  }

  public long heapBytes() {
    return (long) lanes.rows() * lanes.width() * Long.BYTES;
  }

  /** A column that the rollup lacks lies beyond the batch's width, where every row is null. */
  private int laneOf(int column) {
    return shape.laneOf(column) & Integer.MAX_VALUE;
  }

  @Override
  public RollupShape shape() {
    return shape;
  }

  @Override
  public int rows() {
    return lanes.rows();
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public ColumnType type(int column) {
    return lanes.type(laneOf(column));
  }

  @Override
  public int sortColumn(int position) {
    return shape.sortColumn(position);
  }

  @Override
  public long get(int column, int row) {
    return lanes.get(laneOf(column), row);
  }

  @Override
  public void read(int column, int from, int count, long[] out) {
    lanes.read(laneOf(column), from, count, out);
  }

  @Override
  public void gather(int column, int[] rows, int count, long[] out) {
    lanes.gather(laneOf(column), rows, count, out);
  }

  @Override
  public boolean hasNulls(int column) {
    return lanes.hasNulls(laneOf(column));
  }

  @Override
  public boolean isNull(int column, int row) {
    return lanes.isNull(laneOf(column), row);
  }

  @Override
  public Dictionary dictionary(int column) {
    return lanes.dictionary(laneOf(column));
  }

  @Override
  public long min(int column) {
    return lanes.min(laneOf(column));
  }

  @Override
  public long max(int column) {
    return lanes.max(laneOf(column));
  }

  @Override
  public void touchRows(int[] columns, int first, int last, Touches touches) {
    for (int column : columns) {
      lanes.touchRows(laneOf(column), first, last, touches);
    }
  }

  @Override
  public long keyRange(long key) {
    return lanes.keyRange(key);
  }
}

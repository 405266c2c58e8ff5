package io.varve.segment;

import io.varve.base.Interval;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.bytes.Touches;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowRange;
import io.varve.segment.column.Vector;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupRows;
import io.varve.segment.rollup.RollupSet;
import io.varve.segment.rollup.RollupShape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One file of a stored rollup. It is a {@link Segment} whose raw rows are the rollup's groups, so
 * it is fetched, cached and checked like any other.
 *
 * <p>Column 0 counts the grains since the start of the rollup's span. The shape's other {@link
 * RollupShape#columns} follow in order. Only the timeline knows the span and the shape.
 */
public final class RollupFile implements Rollup, RollupSet {
  /** Lies beyond any file's width, where every row is null. */
  private static final int LACKING = Integer.MAX_VALUE;

  private final Block groups;
  private final RollupShape shape;
  private final Interval span;

  public RollupFile(Block groups, RollupShape shape, Interval span) {
    this.groups = groups;
    this.shape = shape;
    this.span = span;
  }

  /** Encodes at least one group, as several files if one would take over {@code heapBytes}. */
  public static void write(
      RollupRows rollup, Interval span, long heapBytes, Consumer<EncodedSegment> sink) {
    RollupShape shape = rollup.shape();
    List<Vector> vectors = new ArrayList<>(rollup.lanes());
    long first = span.start() / shape.grainMillis();
    long[] grains = vectors.remove(shape.laneOf(0)).values();
    vectors.addFirst(
        Vector.of(ColumnType.TIMESTAMP, Arrays.stream(grains).map(each -> each - first).toArray()));
    List<Column> columns = new ArrayList<>();
    vectors.forEach(vector -> columns.add(new Column("c" + columns.size(), vector.type())));
    List<String> order =
        shape.groupedBy().stream().map(each -> columns.get(columnOf(shape, each)).name()).toList();
    TimeSpec time = new TimeSpec("time", TimeSpec.Format.MILLIS);
    SegmentWriter.writeWithoutRollups(
        new TableSchema(time, columns, Granularity.DAY, order, List.of(), null),
        List.of(RowBatch.of(rollup.rows(), vectors)),
        heapBytes,
        sink);
  }

  /** The file's column that holds one of a rollup's. */
  public static int columnOf(RollupShape shape, int column) {
    int lane = shape.laneOf(column);
    if (column == 0 || lane < 0) {
      return column == 0 ? 0 : LACKING;
    }
    return lane < shape.laneOf(0) ? lane + 1 : lane;
  }

  private long decode(int column, long stored) {
    return column == 0 ? span.start() + stored * shape.grainMillis() : stored;
  }

  private void decode(int column, int count, long[] values) {
    for (int i = 0; column == 0 && i < count; i++) {
      values[i] = decode(0, values[i]);
    }
  }

  @Override
  public long minTime() {
    return span.start();
  }

  @Override
  public long maxTime() {
    return span.end() - 1;
  }

  @Override
  public List<Rollup> projections() {
    return List.of(this);
  }

  @Override
  public RollupShape shape() {
    return shape;
  }

  @Override
  public int rows() {
    return groups.rows();
  }

  /** Any of the table's columns may be asked for, and its shape tells which it has. */
  @Override
  public int width() {
    return ROW_COUNT;
  }

  @Override
  public ColumnType type(int column) {
    return groups.type(columnOf(shape, column));
  }

  @Override
  public int sortColumn(int position) {
    return shape.sortColumn(position);
  }

  @Override
  public long get(int column, int row) {
    return decode(column, groups.get(columnOf(shape, column), row));
  }

  @Override
  public void read(int column, int from, int count, long[] out) {
    groups.read(columnOf(shape, column), from, count, out);
    decode(column, count, out);
  }

  @Override
  public void gather(int column, int[] rows, int count, long[] out) {
    groups.gather(columnOf(shape, column), rows, count, out);
    decode(column, count, out);
  }

  @Override
  public void match(
      int column, int from, int count, long low, long high, long[] bits, long[] work) {
    if (column == 0) {
      Rollup.super.match(column, from, count, low, high, bits, work);
    } else {
      groups.match(columnOf(shape, column), from, count, low, high, bits, work);
    }
  }

  @Override
  public boolean hasNulls(int column) {
    return groups.hasNulls(columnOf(shape, column));
  }

  @Override
  public boolean isNull(int column, int row) {
    return groups.isNull(columnOf(shape, column), row);
  }

  @Override
  public Dictionary dictionary(int column) {
    return groups.dictionary(columnOf(shape, column));
  }

  @Override
  public long min(int column) {
    return decode(column, groups.min(columnOf(shape, column)));
  }

  @Override
  public long max(int column) {
    return decode(column, groups.max(columnOf(shape, column)));
  }

  @Override
  public long zoneMin(int column, int zone) {
    return decode(column, groups.zoneMin(columnOf(shape, column), zone));
  }

  @Override
  public long zoneMax(int column, int zone) {
    return decode(column, groups.zoneMax(columnOf(shape, column), zone));
  }

  @Override
  public long keyRange(long key) {
    return sortColumn(0) == 0
        ? RowRange.search(this, 0, RowRange.of(0, rows()), key)
        : groups.keyRange(key);
  }

  @Override
  public void touchKey(long key, Touches touches) {
    groups.touchKey(key, touches);
  }

  @Override
  public void touchPlaces(int[] columns, int row, Touches touches) {
    groups.touchPlaces(stored(columns), row, touches);
  }

  @Override
  public void touchRows(int[] columns, int first, int last, Touches touches) {
    groups.touchRows(stored(columns), first, last, touches);
  }

  private int[] stored(int[] columns) {
    int[] stored = new int[columns.length];
    Arrays.setAll(stored, i -> columnOf(shape, columns[i]));
    return stored;
  }

  @Override
  public boolean hasExactZones() {
    return groups.hasExactZones();
  }

  @Override
  public boolean wantKey(long key, WantedPages pages) {
    return sortColumn(0) == 0 ? wantRows(0, 0, rows(), pages) : groups.wantKey(key, pages);
  }

  @Override
  public void wantAllKeys(WantedPages pages) {
    groups.wantAllKeys(pages);
  }

  @Override
  public boolean wantTexts(int column, List<String> texts, WantedPages pages) {
    return groups.wantTexts(columnOf(shape, column), texts, pages);
  }

  @Override
  public boolean wantDictionary(int column, WantedPages pages) {
    return groups.wantDictionary(columnOf(shape, column), pages);
  }

  @Override
  public boolean wantZones(int column, WantedPages pages) {
    return groups.wantZones(columnOf(shape, column), pages);
  }

  @Override
  public boolean wantRows(int column, int from, int to, WantedPages pages) {
    return groups.wantRows(columnOf(shape, column), from, to, pages);
  }
}

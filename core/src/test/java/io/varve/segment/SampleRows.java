package io.varve.segment;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** A table with every type, and awkward rows for it. */
public final class SampleRows {
  public static final long HOUR = Granularity.HOUR.millis();

  private static final double[] DOUBLES = {
    0.0, -0.0, 1.5, -2.25, 1024, Double.NaN, Double.POSITIVE_INFINITY
  };
  private static final String[] STRINGS = {
    "", "a", "ab", "Aa", "BB", "é", "日本", "😀", "a\0b", "\uFFFD"
  };
  private static final long[] EXTREMES = {Long.MIN_VALUE, Long.MAX_VALUE, -1, 0, 1};

  private SampleRows() {}

  public static TableSchema schema(List<String> clusterBy, Projection... projections) {
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        List.of(
            Column.TIME,
            new Column("key", ColumnType.LONG),
            new Column("text", ColumnType.STRING),
            new Column("real", ColumnType.DOUBLE),
            new Column("flag", ColumnType.BOOLEAN),
            new Column("amount", ColumnType.LONG),
            new Column("wide", ColumnType.LONG),
            new Column("unset", ColumnType.STRING)),
        Granularity.HOUR,
        clusterBy,
        List.of(projections),
        null);
  }

  /** Rows in the hour that starts at {@code hour}, with skewed keys and a tenth of cells null. */
  public static RowBatch random(Random random, int rows, long hour) {
    RowBatchBuilder builder = new RowBatchBuilder(schema(List.of()).types());
    for (int row = 0; row < rows; row++) {
      builder.putLong(0, hour + random.nextLong(HOUR));
      builder.putLong(1, (long) Math.pow(200, random.nextDouble()) - 5);
      builder.putString(2, STRINGS[random.nextInt(STRINGS.length)]);
      builder.putDouble(3, DOUBLES[random.nextInt(DOUBLES.length)]);
      builder.putBoolean(4, random.nextBoolean());
      builder.putLong(5, random.nextLong(-1000, 1_000_000));
      builder.putLong(
          6, random.nextBoolean() ? random.nextLong() : EXTREMES[random.nextInt(EXTREMES.length)]);
      for (int column = 1; column <= 6; column++) {
        if (random.nextInt(10) == 0) {
          builder.putNull(column);
        }
      }
      builder.endRow();
    }
    return builder.build();
  }

  /** One of a merger's outputs, written with no bound on memory. */
  public static EncodedSegment write(TableSchema schema, SegmentMerger merger, int output) {
    List<EncodedSegment> written = new ArrayList<>();
    SegmentWriter.write(schema, merger.partsOf(output), Long.MAX_VALUE, written::add);
    return written.getFirst();
  }

  public static Segment open(EncodedSegment encoded) {
    Segment segment = Segment.open(MemorySegment.ofArray(encoded.bytes()));
    segment.verify();
    return segment;
  }

  /** Each row as a list of boxed cells. */
  public static List<List<Object>> cells(RowBatch batch) {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < batch.rows(); row++) {
      Object[] cells = new Object[batch.width()];
      for (int column = 0; column < cells.length; column++) {
        cells[column] = batch.value(column, row);
      }
      rows.add(Arrays.asList(cells));
    }
    return rows;
  }

  /** The rows as sorted text, for comparing batches whatever their order. */
  public static List<String> bag(RowBatch batch) {
    return cells(batch).stream().map(List::toString).sorted().toList();
  }
}

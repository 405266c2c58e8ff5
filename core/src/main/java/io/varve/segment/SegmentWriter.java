package io.varve.segment;

import io.varve.schema.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Turns rows into the bytes that {@link Segment} describes. */
public final class SegmentWriter {
  /** First guesses at a file's size. */
  private static final int BYTES_PER_CELL = 3;

  private static final int BYTES_PER_COLUMN = 128;

  private SegmentWriter() {}

  /** Sorts and encodes at least one row, all of one bucket, with the rollups that pay. */
  public static EncodedSegment write(TableSchema schema, RowBatch rows) {
    return withRollups(schema, sort(schema, rows.rows(), rows.width(), rows::column));
  }

  /** As {@link #write}, for a segment that will be merged before rollups could repay their cost. */
  public static EncodedSegment writeWithoutRollups(TableSchema schema, RowBatch rows) {
    return encode(schema, sort(schema, rows.rows(), rows.width(), rows::column), List.of());
  }

  /** Writes several batches as one segment. */
  public static EncodedSegment write(TableSchema schema, List<RowBatch> batches) {
    return write(schema, new BlockCopier(batches.stream().map(BlockCopier.Part::whole).toList()));
  }

  /** Copies one column at a time, so that the rows are never on the heap unsorted. */
  static EncodedSegment write(TableSchema schema, BlockCopier rows) {
    return withRollups(schema, sort(schema, rows.rows(), rows.width(), rows::column));
  }

  private static EncodedSegment withRollups(TableSchema schema, RowBatch sorted) {
    return encode(schema, sorted, RollupChooser.choose(schema, sorted));
  }

  private static RowBatch sort(
      TableSchema schema, int rows, int width, IntFunction<Vector> columns) {
    if (rows == 0) {
      throw new IllegalArgumentException("A segment needs a row");
    }
    IntFunction<Vector> prepared =
        column ->
            column < width
                ? columns.apply(column).withSortedDictionary()
                : Vector.ofNulls(schema.columns().get(column).type(), rows);
    Map<Integer, Vector> keys = new LinkedHashMap<>();
    for (int column : RowBatch.sortColumnsOf(schema)) {
      keys.put(column, prepared.apply(column));
    }
    int[] order = RowSorter.order(List.copyOf(keys.values()), rows);
    List<Vector> taken = new ArrayList<>();
    for (int column = 0; column < Math.max(width, schema.columns().size()); column++) {
      Vector key = keys.remove(column);
      taken.add((key == null ? prepared.apply(column) : key).take(order));
    }
    RowBatch sorted = RowBatch.of(rows, taken);
    if (!schema.segmentGranularity().bucketOf(sorted.min(0)).contains(sorted.max(0))) {
      throw new IllegalArgumentException(
          "Times " + sorted.min(0) + " and " + sorted.max(0) + " are in different buckets");
    }
    return sorted;
  }

  private static EncodedSegment encode(
      TableSchema schema, RowBatch sorted, List<RollupRows> rollups) {
    ByteSink file =
        new ByteSink(sorted.width() * ((long) sorted.rows() * BYTES_PER_CELL + BYTES_PER_COLUMN));
    ByteSink contents = new ByteSink((long) sorted.width() * BYTES_PER_COLUMN);
    file.addInt(Segment.MAGIC);
    file.addInt(Segment.VERSION);
    RawBlock.write(sorted, RowBatch.sortColumnsOf(schema), file, contents);
    contents.addInt(rollups.size());
    for (RollupRows rollup : rollups) {
      RollupWriter.write(rollup, declaredMeasures(schema), file, contents);
    }
    int contentsOffset = file.size();
    file.add(contents.toArray());
    file.addInt(contentsOffset);
    file.addInt(file.checksum(contentsOffset));
    file.addInt(file.checksum(0));
    return new EncodedSegment(file.toArray(), SegmentSummary.of(sorted, schema));
  }

  private static Set<Integer> declaredMeasures(TableSchema schema) {
    return schema.projections().stream()
        .flatMap(projection -> projection.measures().stream())
        .map(schema::indexOf)
        .collect(Collectors.toSet());
  }
}

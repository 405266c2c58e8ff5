package io.varve.segment;

import io.varve.schema.TableSchema;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns rows into the bytes that {@link Segment} describes. */
public final class SegmentWriter {
  /** First guesses at a file's size. */
  private static final int BYTES_PER_CELL = 3;

  private static final int BYTES_PER_COLUMN = 128;

  private SegmentWriter() {}

  /** Sorts and encodes at least one row, all of one bucket, with the rollups that pay. */
  public static EncodedSegment write(TableSchema schema, RowBatch rows) {
    RowBatch sorted = prepare(schema, rows);
    return encode(schema, sorted, RollupChooser.choose(schema, sorted));
  }

  /** As {@link #write}, for a segment that will be merged before rollups could repay their cost. */
  public static EncodedSegment writeWithoutRollups(TableSchema schema, RowBatch rows) {
    return encode(schema, prepare(schema, rows), List.of());
  }

  private static RowBatch prepare(TableSchema schema, RowBatch rows) {
    if (rows.rows() == 0) {
      throw new IllegalArgumentException("A segment needs a row");
    }
    if (!schema.segmentGranularity().bucketOf(rows.min(0)).contains(rows.max(0))) {
      throw new IllegalArgumentException(
          "Times " + rows.min(0) + " and " + rows.max(0) + " are in different buckets");
    }
    RowBatch sorted = rows.sorted(schema);
    List<Vector> columns =
        IntStream.range(0, sorted.width())
            .mapToObj(column -> sorted.column(column).withSortedDictionary())
            .toList();
    return RowBatch.of(sorted.rows(), columns);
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

package io.varve.writer.push;

import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A pushed batch's rows.
 *
 * @param buckets the rows of each bucket, by its start
 */
record ParsedBatch(
    @Nullable String producer,
    long seq,
    long sending,
    long digest,
    TableSchema schema,
    RowBatch rows,
    SortedMap<Long, RowBatch> buckets) {

  /** With fewer rows, a segment's entry in the timeline costs more than they do. */
  private static final int THIN_ROWS = 32;

  /** Whether it has a few rows in each of at least so many buckets. */
  boolean scattered(int minBuckets) {
    return buckets.size() >= minBuckets && rows.rows() < THIN_ROWS * buckets.size();
  }
}

package io.varve.writer.push;

import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.writer.live.BucketedRows;
import org.jspecify.annotations.Nullable;

/** A pushed batch's rows. */
record ParsedBatch(
    @Nullable String producer,
    long seq,
    long sending,
    long digest,
    long readAt,
    TableSchema schema,
    BucketedRows bucketed) {

  /** With fewer rows, a segment's entry in the timeline costs more than they do. */
  private static final int THIN_ROWS = 32;

  /** Whether it has a few rows in each of at least so many buckets. */
  boolean scattered(int minBuckets) {
    int buckets = bucketed.buckets().length;
    return buckets >= minBuckets && rows().rows() < THIN_ROWS * buckets;
  }

  RowBatch rows() {
    return bucketed.rows();
  }
}

package io.varve.writer.push;

import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.column.RowBatch;
import io.varve.writer.env.SegmentPack;
import io.varve.writer.live.BucketedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pushed batch's rows.
 *
 * @param groups the most segments for one bucket
 * @param encoded the first of them, if all did not fit in memory at once
 * @param bucketed the others
 */
record ParsedBatch(
    @Nullable String producer,
    long seq,
    long sending,
    long digest,
    long filtered,
    long readAt,
    TableSchema schema,
    int groups,
    List<EncodedSegment> encoded,
    BucketedRows bucketed) {

  /** With fewer rows, a segment's entry in the timeline costs more than they do. */
  private static final int THIN_ROWS = 32;

  /** Whether it has a few rows in each of at least so many buckets. */
  boolean scattered(int minBuckets) {
    int buckets = bucketed.buckets().length;
    return encoded.isEmpty() && buckets >= minBuckets && rows().rows() < THIN_ROWS * buckets;
  }

  long bytes() {
    return rows().heapBytes() + SegmentPack.size(encoded);
  }

  RowBatch rows() {
    return bucketed.rows();
  }
}

package io.varve.writer;

import io.varve.schema.Granularity;
import io.varve.segment.RowBatch;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * A chunk's rows, as one batch with a run for each bucket. Within a run they keep their order.
 *
 * @param buckets each run's bucket start, ascending
 * @param ends where each run ends in {@code rows}
 */
record BucketedRows(long[] buckets, int[] ends, RowBatch rows) {
  /** A counting sort, since there are few buckets and many rows. */
  static BucketedRows of(RowBatch rows, Granularity granularity) {
    long[] bucketOfRow = new long[rows.rows()];
    rows.read(0, 0, bucketOfRow.length, bucketOfRow);
    Long2IntOpenHashMap cursors = new Long2IntOpenHashMap();
    for (int row = 0; row < bucketOfRow.length; row++) {
      bucketOfRow[row] = granularity.floor(bucketOfRow[row]);
      cursors.addTo(bucketOfRow[row], 1);
    }
    long[] buckets = cursors.keySet().toLongArray();
    Arrays.sort(buckets);
    int[] ends = new int[buckets.length];
    int end = 0;
    for (int run = 0; run < buckets.length; run++) {
      int count = cursors.put(buckets[run], end);
      end += count;
      ends[run] = end;
    }
    if (buckets.length <= 1) {
      return new BucketedRows(buckets, ends, rows);
    }
    int[] order = new int[bucketOfRow.length];
    for (int row = 0; row < order.length; row++) {
      order[cursors.addTo(bucketOfRow[row], 1)] = row;
    }
    return new BucketedRows(buckets, ends, rows.take(order));
  }

  int size(int run) {
    return ends[run] - (run == 0 ? 0 : ends[run - 1]);
  }
}

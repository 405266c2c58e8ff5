package io.varve.writer.live;

import io.varve.schema.Granularity;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A chunk's rows, as one batch with a run for each bucket. Within a run they keep their order.
 *
 * @param buckets each run's bucket start, ascending
 * @param ends where each run ends in {@code rows}
 */
public record BucketedRows(long[] buckets, int[] ends, RowBatch rows) {
  /** A counting sort, since there are few buckets and many rows. */
  public static BucketedRows of(RowBatch rows, Granularity granularity) {
    long[] times = rows.column(0).values();
    // Most rows are in the same bucket as the row before, so the rest works on such stretches.
    IntArrayList stretches = new IntArrayList();
    Long2IntOpenHashMap cursors = new Long2IntOpenHashMap();
    long width = granularity.millis();
    for (int row = 0; row < times.length; ) {
      long bucket = granularity.floor(times[row]);
      int from = row;
      while (row < times.length && times[row] >= bucket && times[row] < bucket + width) {
        row++;
      }
      stretches.add(row);
      cursors.addTo(bucket, row - from);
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
    int[] order = new int[times.length];
    for (int stretch = 0, row = 0; row < times.length; stretch++) {
      int to = stretches.getInt(stretch);
      for (int at = cursors.addTo(granularity.floor(times[row]), to - row); row < to; ) {
        order[at++] = row++;
      }
    }
    return new BucketedRows(buckets, ends, rows.take(order));
  }

  /** Each run's rows, read in place. */
  public BlockView run(int run) {
    return BlockView.of(rows).slice(ends[run] - size(run), ends[run]);
  }

  /** The rows of the runs that have at most so many. */
  public RowBatch runsUpTo(int most) {
    int[] kept =
        IntStream.range(0, ends.length)
            .filter(run -> size(run) <= most)
            .flatMap(run -> IntStream.range(ends[run] - size(run), ends[run]))
            .toArray();
    return kept.length == rows.rows() ? rows : rows.take(kept);
  }

  public int size(int run) {
    return ends[run] - (run == 0 ? 0 : ends[run - 1]);
  }
}

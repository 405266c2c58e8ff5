package io.varve.worker;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.segment.RowBatch;
import io.varve.segment.SegmentWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes a replace's rows, which may come in any order, as a segment for each bucket. */
final class ResultWriter {
  private final TableSchema schema;
  private final Interval interval;
  private final long maxHeldBytes;
  private final Packer packer;
  private final SortedMap<Long, List<RowBatch>> buckets = new TreeMap<>();
  private long heldBytes;

  /** Writes early whenever it holds more than {@code maxHeldBytes}. */
  ResultWriter(TableSchema schema, Interval interval, long maxHeldBytes, Packer packer) {
    this.schema = schema;
    this.interval = interval;
    this.maxHeldBytes = maxHeldBytes;
    this.packer = packer;
  }

  void add(RowBatch batch) {
    if (batch.rows() == 0) {
      return;
    }
    checkTimes(batch);
    batch
        .byBucket(schema.segmentGranularity())
        .forEach(
            (bucket, rows) -> buckets.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(rows));
    heldBytes += batch.heapBytes();
    if (heldBytes > maxHeldBytes) {
      flush();
    }
  }

  void flush() {
    while (!buckets.isEmpty()) {
      packer.add(SegmentWriter.write(schema, buckets.pollFirstEntry().getValue()));
    }
    heldBytes = 0;
  }

  private void checkTimes(RowBatch batch) {
    if (batch.hasNulls(0)) {
      throw VarveException.badInput("The query gave a row whose __time is null");
    }
    for (long time : new long[] {batch.min(0), batch.max(0)}) {
      if (!interval.contains(time)) {
        throw VarveException.badInput(
            "The query gave a row at "
                + Instant.ofEpochMilli(time)
                + ", outside the interval being replaced, "
                + interval);
      }
    }
  }
}

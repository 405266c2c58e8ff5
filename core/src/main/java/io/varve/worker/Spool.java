package io.varve.worker;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.segment.RowBatch;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The first half of an external sort: takes a job's rows in any order, and keeps them as sorted
 * scratch segments for each bucket, which a {@link Rewriter} then merges.
 */
final class Spool {
  private final TableSchema schema;
  private final Interval interval;
  private final Workspace workspace;

  private final SortedMap<Long, List<Segment>> buckets = new TreeMap<>();

  Spool(TableSchema schema, Interval interval, Workspace workspace) {
    this.schema = schema;
    this.interval = interval;
    this.workspace = workspace;
  }

  synchronized Collection<List<Segment>> buckets() {
    return List.copyOf(buckets.values());
  }

  private synchronized void add(long bucket, Segment segment) {
    buckets.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(segment);
  }

  /** One thread's way in. */
  final class Buffer implements Consumer<RowBatch> {
    private final List<RowBatch> batches = new ArrayList<>();
    private final long bufferRows;
    private long rows;

    Buffer(long bufferRows) {
      this.bufferRows = bufferRows;
    }

    @Override
    public void accept(RowBatch batch) {
      if (batch.rows() > 0) {
        checkTimes(batch);
        batches.add(batch);
        rows += batch.rows();
      }
      if (rows >= bufferRows) {
        flush();
      }
    }

    void flush() {
      if (rows == 0) {
        return;
      }
      RowBatch joined = RowBatch.concat(batches);
      batches.clear();
      rows = 0;
      joined
          .byBucket(schema.segmentGranularity())
          .forEach((bucket, own) ->
              add(bucket, workspace.keep(SegmentWriter.writeWithoutRollups(schema, own).bytes())));
    }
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

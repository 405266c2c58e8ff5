package io.varve.worker.job;

import io.varve.base.Interval;
import io.varve.cluster.ErasedRows;
import io.varve.schema.TableSchema;
import io.varve.segment.column.BlockView;
import io.varve.timeline.Tombstones;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the tombstones of a final job. Any thread may add to it. */
final class TombstoneCollector {
  private final boolean changes;
  private final List<Integer> columns;
  private final LongSet before = new LongOpenHashSet();
  private final LongSet after = new LongOpenHashSet();
  private long start = Long.MAX_VALUE;
  private long end = Long.MIN_VALUE;
  private long matched;

  /** A unique table knows a deleted event by its identity, whatever else a copy of it says. */
  TombstoneCollector(TableSchema schema, boolean changes) {
    this.changes = changes;
    columns =
        IntStream.of(schema.hasIdentity() && !changes ? schema.identityColumns() : schema.liveIds())
            .boxed()
            .toList();
  }

  /** Notes rows that the job matched, and gives those of them for which there was room. */
  BlockView addMatched(Interval bucket, BlockView rows) {
    BlockView fitting = rows.slice(0, reserve(bucket, rows.rows()));
    add(before, fitting);
    return fitting;
  }

  /** A row that an UPDATE leaves in the table must stay welcome there. */
  void addResult(BlockView rows) {
    add(after, rows);
  }

  private synchronized int reserve(Interval bucket, int rows) {
    start = Math.min(start, bucket.start());
    end = Math.max(end, bucket.end());
    int room = Math.clamp(Tombstones.MAX_OF_AN_ERASURE - matched, 0, rows);
    matched += rows;
    return room;
  }

  private void add(LongSet target, BlockView rows) {
    long[] digests = ErasedRows.digests(rows, columns);
    synchronized (this) {
      target.addAll(LongList.of(digests));
    }
  }

  /** Null if the job has matched no row. The order of the digests tells nothing. */
  synchronized Tombstones.@Nullable Left finish() {
    if (matched == 0) {
      return null;
    }
    long[] gone = before.longStream().filter(each -> !after.contains(each)).sorted().toArray();
    return new Tombstones.Left(
        new Tombstones(columns, changes, new Interval(start, end), gone),
        Math.max(0, matched - Tombstones.MAX_OF_AN_ERASURE));
  }
}

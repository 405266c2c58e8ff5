package io.varve.writer.stream;

import io.varve.cluster.metadata.MetaApi;
import io.varve.schema.TableSchema;
import io.varve.writer.env.SegmentPack;
import io.varve.writer.source.RecordSource;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How often a task commits, and how much it may hold.
 *
 * @param pollHold how long a live poll waits for news
 * @param commitSpread the first part of each period, in which every task has its own moment
 * @param memoryBytes the bound on its rows, which shrinks as its process gets more tasks
 * @param threads how many may parse a chunk
 * @param backlogRecords with more unread records than this, its rows skip the live stage
 */
public record TaskLimits(
    Duration pollHold,
    Duration commitPeriod,
    Duration commitSpread,
    LongSupplier memoryBytes,
    int threads,
    long backlogRecords) {
  /** No task holds more than this for each unit of its {@link RecordSource#breadth}. */
  static final long MAX_MEMORY_BYTES = 64 << 20;

  /** Bounds how fast scattered times can add segments. */
  static final int MAX_BUCKETS = 1_000;

  private static final int MIN_BUCKETS = 16;

  /** The most that a command takes for one segment, apart from its columns' totals. */
  private static final int SEGMENT_BYTES = 256;

  /** The most that one column's count and sum take there. */
  private static final int TOTALS_BYTES = 16;

  /**
   * Reading waits for the next commit once this many buckets have rows, and no chunk has more. So a
   * commit names under twice as many buckets, which leave a third of a command free. That is room
   * for the parts of a backlog's large buckets.
   */
  static int maxBuckets(TableSchema schema) {
    int each = SEGMENT_BYTES + TOTALS_BYTES * schema.columns().size();
    return Math.min(MAX_BUCKETS, MetaApi.MAX_COMMAND_BYTES / 3 / each);
  }

  /** A segment takes room for each column however few its rows are, until it is uploaded. */
  int bucketRoom(TableSchema schema) {
    long fitting = memoryBytes.getAsLong() / SegmentPack.leastBytes(schema, 2);
    return Math.clamp(fitting, MIN_BUCKETS, maxBuckets(schema));
  }

  /**
   * All tasks commit early in each period, so that one merge can sweep up what they wrote. They are
   * spread a little, or on a shared machine they would take every core at once.
   */
  Duration untilCommit(long task, long wallMillis) {
    long period = commitPeriod.toMillis();
    long turn = Math.floorMod(HashCommon.murmurHash3(task), commitSpread.toMillis() + 1);
    long delay = period - Math.floorMod(wallMillis - turn, period);
    // A timer that fires a moment early must not tick twice.
    return Duration.ofMillis(delay < period / 10 ? delay + period : delay);
  }
}

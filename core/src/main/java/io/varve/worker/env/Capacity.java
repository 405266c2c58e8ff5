package io.varve.worker.env;

import io.varve.query.exec.Limits;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.timeline.Entry;
import io.varve.timeline.Rollups;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * How large a worker's pieces of work are. Tests shrink them, to reach every path with few rows.
 *
 * @param outputCells the most rows times columns in one output, which sets a thread's share of the
 *     heap
 * @param waveRows the most rows in a piece of a job, unless one segment has more
 * @param heapBytes how many bytes of segments one task keeps on the heap before it uses the disk
 * @param queryBytes the memory for a query that cannot be divided among threads
 */
public record Capacity(long outputCells, long waveRows, long heapBytes, long queryBytes) {
  /** Workers judge each other's outputs by this, so it does not depend on the machine. */
  public static final Capacity STANDARD =
      new Capacity(24_000_000, 64_000_000, 16 << 20, Limits.DEFAULT_MAX_BYTES);

  /** An ordinary output's encoded form, and beside it a rollup or the form's final copy. */
  private static final int PEAK_BYTES_PER_CELL = 8;

  private static final double PEAK_BYTES_PER_STORED_BYTE = 2.5;

  /** With less, even a few rows would not fit beside a writer's buffers. */
  private static final long LEAST_BYTES_PER_THREAD = 8 << 20;

  /** What a column takes in even the smallest segment, which says nothing of its rows. */
  private static final long FIXED_BYTES_PER_COLUMN = 128;

  private static final int LARGE_FROM_OUTPUTS = 2;

  /** Outputs smaller than this share of the most are packed together into one object. */
  private static final int PACK_SHARE = 8;

  /** Makes a segment weigh 120 rows at the standard size, which is about its fixed cost. */
  private static final int CHARGES_PER_OUTPUT = 200_000;

  public int outputRows(TableSchema schema) {
    return Math.clamp(outputCells / Math.max(8, schema.columns().size()), 1, Integer.MAX_VALUE);
  }

  /**
   * How many ordinary rows each row of some segments counts for: more than one if strings are long.
   */
  public double bulk(TableSchema schema, List<Segment> segments) {
    double rows = (double) segments.stream().mapToLong(Segment::rows).sum();
    double bytes =
        (double)
            segments.stream()
                .mapToLong(
                    segment -> segment.sizeBytes() - segment.raw().width() * FIXED_BYTES_PER_COLUMN)
                .sum();
    double peak = PEAK_BYTES_PER_STORED_BYTE * bytes * outputRows(schema) / rows;
    return Math.max(1, peak / (outputCells * PEAK_BYTES_PER_CELL));
  }

  /** Whether a bucket is too much for one worker, or one store, and worth keeping slot by slot. */
  public boolean isLarge(TableSchema schema, List<Entry> bucket) {
    return schema.keyColumn() >= 0
        && Run.rowsOf(bucket) >= (long) LARGE_FROM_OUTPUTS * outputRows(schema);
  }

  /** See {@link Rollups#MOST_KEPT_ROWS}. */
  public long keptRows() {
    return Rollups.MOST_KEPT_ROWS / STANDARD.waveRows * waveRows;
  }

  /** A month of no more rows is copied straight from its segments, and not day by day. */
  public long rowsCopiedAtOnce() {
    return waveRows / 2;
  }

  public int packRows(TableSchema schema) {
    return Math.ceilDiv(outputRows(schema), PACK_SHARE);
  }

  /** Rows, and a charge for each segment, so that a bound on weight bounds the segments too. */
  public long weight(long rows, int segments) {
    return rows + segments * Math.ceilDiv(outputCells, CHARGES_PER_OUTPUT);
  }

  /** The heap that a thread may use. An output that turns out to need more is split. */
  public long bytesPerThread() {
    return Math.max(LEAST_BYTES_PER_THREAD, outputCells * PEAK_BYTES_PER_CELL);
  }

  /** The part of that for computed or parsed rows that wait to be written. */
  public long heldBytes() {
    return bytesPerThread() / 3;
  }

  /** For a query that shares a thread's memory with the writing of its rows. */
  public Limits threadLimits(BooleanSupplier cancelled) {
    return limits(Math.min(queryBytes, bytesPerThread() / 2), cancelled);
  }

  /** For the one query at a time that may take the memory set aside for that. */
  public Limits queryLimits(BooleanSupplier cancelled) {
    return limits(queryBytes, cancelled);
  }

  private static Limits limits(long bytes, BooleanSupplier cancelled) {
    return new Limits(
        Limits.NO_DEADLINE, bytes, Integer.MAX_VALUE, Integer.MAX_VALUE, cancelled, true);
  }

  /** This capacity, made smaller if a thread, a task or a query may have no more than given. */
  public Capacity within(long threadBytes, long taskBytes, long mostQueryBytes) {
    return new Capacity(
        Math.min(outputCells, threadBytes / PEAK_BYTES_PER_CELL),
        waveRows,
        Math.min(heapBytes, taskBytes),
        Math.min(queryBytes, mostQueryBytes));
  }
}

package io.varve.worker;

import io.varve.schema.TableSchema;

/**
 * How large a worker's pieces of work are. Tests shrink them, to reach every path with few rows.
 *
 * @param outputCells the most rows times columns in one output, which a thread holds on its heap
 * @param waveRows how many rows a job reads before it frees their scratch space, if buckets allow
 * @param heapBytes how many bytes of segments one task keeps on the heap before it uses the disk
 */
public record Capacity(long outputCells, long waveRows, long heapBytes) {
  /** Workers judge each other's outputs by this, so it does not depend on the machine. */
  public static final Capacity STANDARD = new Capacity(24_000_000, 64_000_000, 32 << 20);

  /** An output's cell, its share of the sort and the rollups, and its encoded form. */
  private static final int PEAK_BYTES_PER_CELL = 16;

  /** Outputs smaller than this share of the most are packed together into one object. */
  private static final int PACK_SHARE = 8;

  /** Makes a segment weigh 120 rows at the standard size, which is about its fixed cost. */
  private static final int CHARGES_PER_OUTPUT = 200_000;

  int outputRows(TableSchema schema) {
    return Math.clamp(outputCells / Math.max(8, schema.columns().size()), 1, Integer.MAX_VALUE);
  }

  int packRows(TableSchema schema) {
    return Math.ceilDiv(outputRows(schema), PACK_SHARE);
  }

  /** Rows, and a charge for each segment, so that a bound on weight bounds the segments too. */
  long weight(long rows, int segments) {
    return rows + segments * Math.ceilDiv(outputCells, CHARGES_PER_OUTPUT);
  }

  long bytesPerThread() {
    return outputCells * PEAK_BYTES_PER_CELL;
  }

  /** This capacity, with smaller outputs if one thread may have no more heap than given. */
  Capacity within(long bytes) {
    return new Capacity(Math.min(outputCells, bytes / PEAK_BYTES_PER_CELL), waveRows, heapBytes);
  }
}

package io.varve.query.exec.read;

import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowRange;
import java.util.List;

/**
 * Brings one key's rows in many blocks into the processor's cache.
 *
 * <p>Reading a few rows of a cold block is a chain of cache misses, each waiting for the one
 * before. Here each link is followed in all the blocks before the next is, so that the misses
 * overlap. Java has no prefetch instruction, so these are real reads whose values go unused.
 */
final class Prefetcher {
  /** A range this long spans several cache lines, so its middle and end are touched as well. */
  private static final int LONG_RANGE_ROWS = 8;

  /** The reads are summed here only so that the compiler keeps them. */
  long unused;

  /** Touches the key's rows in {@code columns} of blocks that are sorted by it first. */
  void touch(List<Block> blocks, ValueFilter key, int[] columns) {
    long[] values = new long[blocks.size()];
    long sum = 0;
    for (int step = 0; key instanceof TextFilter text && step < Dictionary.TOUCH_STEPS; step++) {
      for (int i = 0; i < values.length; i++) {
        sum += text.touch(blocks.get(i), step);
      }
    }
    for (int i = 0; i < values.length; i++) {
      values[i] = key.soleValueIn(blocks.get(i));
    }
    for (int i = 0; i < values.length; i++) {
      sum += blocks.get(i).touchKey(values[i]);
    }
    for (int i = 0; i < values.length; i++) {
      values[i] = blocks.get(i).keyRange(values[i]);
    }
    for (int column : columns) {
      for (int i = 0; i < values.length; i++) {
        sum += touch(blocks.get(i), column, values[i]);
      }
    }
    unused += sum;
  }

  private static long touch(Block block, int column, long range) {
    int from = RowRange.from(range);
    int size = RowRange.size(range);
    long sum = size == 0 ? 0 : block.get(column, from);
    if (size >= LONG_RANGE_ROWS) {
      sum += block.get(column, from + size / 2) + block.get(column, from + size - 1);
    }
    return sum;
  }
}

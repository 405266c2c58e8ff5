package io.varve.query.exec.read;

import io.varve.segment.column.Block;
import io.varve.segment.column.RowRange;

/**
 * Searches for times among the rows of many keys, in a block that is sorted by key and then time. A
 * query on all keys then reads a sliver of a dense hour without testing every row.
 */
final class TimeRuns {
  /** A key with fewer rows is tested sooner than searched. */
  static final int MIN_ROWS = 96;

  private static final int FIRST_STEP = 8;

  private TimeRuns() {}

  static boolean suits(Block block) {
    return block.sortColumn(1) == ExprShapes.TIME;
  }

  /** Where the key of row {@code from} ends, or {@code limit}. */
  static int endOfKey(Block block, int from, int limit) {
    int column = block.sortColumn(0);
    boolean oneKey =
        block.get(column, from) == block.get(column, limit - 1)
            && block.isNull(column, from) == block.isNull(column, limit - 1);
    return oneKey ? limit : RowRange.endOfRun(block, column, from, limit);
  }

  /** The rows with times from {@code low} to {@code high}, among some of one key's. */
  static long within(Block block, int from, int to, long low, long high) {
    long first = block.get(ExprShapes.TIME, from);
    long last = block.get(ExprShapes.TIME, to - 1);
    if (last < low || first > high) {
      return RowRange.EMPTY;
    }
    double rowsEachMilli = (double) (to - from - 1) / Math.max(1, last - first);
    int start =
        low <= first ? from : firstAtLeast(block, from, to, (low - first) * rowsEachMilli, low);
    int end =
        high >= last ? to : firstAtLeast(block, from, to, (high - first) * rowsEachMilli, high + 1);
    return RowRange.of(start, end);
  }

  /** Steps outward from a guess, which for evenly spread times is a cache line or two off. */
  private static int firstAtLeast(Block block, int from, int to, double guess, long time) {
    int low = from;
    int high = to;
    int probe = from + (int) guess;
    for (int step = FIRST_STEP; low <= probe && probe < high; step *= 2) {
      if (block.get(ExprShapes.TIME, probe) < time) {
        low = probe + 1;
        probe += step;
      } else {
        high = probe;
        probe -= step;
      }
    }
    return RowRange.firstAtLeast(block, ExprShapes.TIME, RowRange.of(low, high), time);
  }
}

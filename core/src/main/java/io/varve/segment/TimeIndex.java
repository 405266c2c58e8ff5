package io.varve.segment;

import io.varve.segment.column.Block;
import io.varve.segment.column.RowRange;

/**
 * Where each second's rows lie in a block that is sorted by key. They lie in as many places as
 * there are keys, and searching for a place costs many times more than reading it.
 *
 * <p>A <em>run</em> is some neighbouring rows of one zone and one second. Runs are numbered by
 * second, and within it in the order of their rows.
 */
public final class TimeIndex {
  private static final long SECOND = 1_000;

  private final long firstSecond;

  /** For each second, and one more, how many runs and rows the earlier ones have. */
  private final int[] runsBefore;

  private final int[] rowsBefore;
  private final int[] starts;
  private final char[] lengths;

  private interface Visitor {
    void visit(int second, int start, int length);
  }

  /** Indexes rows of one bucket. */
  public TimeIndex(Block block) {
    firstSecond = Math.floorDiv(block.min(0), SECOND);
    int seconds = Math.toIntExact(Math.floorDiv(block.max(0), SECOND) - firstSecond + 1);
    runsBefore = new int[seconds + 1];
    rowsBefore = new int[seconds + 1];
    forEachRun(
        block,
        (second, _, length) -> {
          runsBefore[second + 1]++;
          rowsBefore[second + 1] += length;
        });
    for (int second = 0; second < seconds; second++) {
      runsBefore[second + 1] += runsBefore[second];
      rowsBefore[second + 1] += rowsBefore[second];
    }
    starts = new int[runsBefore[seconds]];
    lengths = new char[starts.length];
    int[] next = runsBefore.clone();
    forEachRun(
        block,
        (second, start, length) -> {
          starts[next[second]] = start;
          lengths[next[second]++] = (char) length;
        });
  }

  private void forEachRun(Block block, Visitor visitor) {
    long[] times = new long[Block.ZONE_ROWS];
    for (int from = 0; from < block.rows(); from += Block.ZONE_ROWS) {
      int count = Math.min(Block.ZONE_ROWS, block.rows() - from);
      block.read(0, from, count, times);
      for (int start = 0, end; start < count; start = end) {
        long second = Math.floorDiv(times[start], SECOND);
        end = start + 1;
        while (end < count && Long.compareUnsigned(times[end] - second * SECOND, SECOND) < 0) {
          end++;
        }
        visitor.visit((int) (second - firstSecond), from + start, end - start);
      }
    }
  }

  /** The number of the second that holds a time, which lies within the block's own. */
  public int secondOf(long time) {
    return (int) (Math.floorDiv(time, SECOND) - firstSecond);
  }

  /** The rows of the seconds that some of the block's times touch. Both ends are included. */
  public int rowsAround(long first, long last) {
    return rowsBefore[secondOf(last) + 1] - rowsBefore[secondOf(first)];
  }

  /** The numbers of a second's runs, as a {@link RowRange}. */
  public long runsOf(int second) {
    return RowRange.of(runsBefore[second], runsBefore[second + 1]);
  }

  public int start(int run) {
    return starts[run];
  }

  public int length(int run) {
    return lengths[run];
  }

  public long bytes() {
    return 2L * runsBefore.length * Integer.BYTES
        + (long) starts.length * (Integer.BYTES + Character.BYTES);
  }
}

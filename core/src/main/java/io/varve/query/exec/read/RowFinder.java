package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.read.ColumnFilter.Verdict;
import io.varve.segment.bytes.Touches;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Finds a block's rows that pass some filters. It seeks along the sort columns as far as the
 * filters reach, skips zones, and tests only what is left. A set of filters is a bit mask.
 */
final class RowFinder {
  /** Fewer rows than this are tested sooner than searched. */
  private static final int MIN_SEARCH_ROWS = 24;

  /** Once only one row in this many is left, testing just those beats testing all at once. */
  private static final int SPARSE_SHARE = 16;

  private final ColumnFilter[] filters;
  private final LongArrayList ranges = new LongArrayList();
  private final Touches touches = new Touches();
  private final long[] work;
  private final long[] matches;
  private final long[] survivors;
  private int untested;

  RowFinder(List<ColumnFilter> filters, Scratch scratch) {
    this.filters = filters.toArray(ColumnFilter[]::new);
    work = scratch.cells().values;
    matches = scratch.cells().values;
    survivors = scratch.cells().values;
  }

  /**
   * Narrows a block to the ranges that may hold rows that pass the {@code active} filters, and
   * returns how many there are. They are valid until the next call.
   */
  int seek(Block block, int active) {
    ranges.clear();
    int pending = bind(block, active);
    if (pending >= 0) {
      seek(block, 0, RowRange.of(0, block.rows()), pending);
    }
    return ranges.size() / 2;
  }

  /** The filters that a block's bounds leave open, or -1 if none of its rows can pass. */
  int bind(Block block, int active) {
    int pending = active;
    for (int left = active; left != 0; left &= left - 1) {
      Verdict verdict = filters[Integer.numberOfTrailingZeros(left)].bind(block);
      if (verdict == Verdict.NONE) {
        return -1;
      }
      pending &= verdict == Verdict.ALL ? ~Integer.lowestOneBit(left) : -1;
    }
    return pending;
  }

  /** One of the ranges found, as a {@link RowRange}. */
  long range(int index) {
    return ranges.getLong(2 * index);
  }

  /** The filters that seeking has not settled for a range. */
  int pending(int index) {
    return (int) ranges.getLong(2 * index + 1);
  }

  private void found(long range, int pending) {
    ranges.add(range);
    ranges.add(pending);
  }

  /** Within {@code range}, the sort columns before {@code position} are constant. */
  private void seek(Block block, int position, long range, int pending) {
    int size = RowRange.size(range);
    if (size == 0) {
      return;
    }
    boolean worthIt = pending != 0 && (position == 0 || size >= MIN_SEARCH_ROWS);
    int column = worthIt ? block.sortColumn(position) : -1;
    int index = column < 0 ? -1 : valueFilterOf(column, pending);
    if (index >= 0) {
      narrow(block, position, range, index, pending);
    } else if (column >= 0 && block.min(column) == block.max(column) && !block.hasNulls(column)) {
      seek(block, position + 1, range, pending);
    } else {
      found(range, pending);
    }
  }

  private int valueFilterOf(int column, int pending) {
    for (int left = pending; left != 0; left &= left - 1) {
      int index = Integer.numberOfTrailingZeros(left);
      if (filters[index].column == column && filters[index] instanceof ValueFilter) {
        return index;
      }
    }
    return -1;
  }

  private void narrow(Block block, int position, long range, int index, int pending) {
    ValueFilter filter = (ValueFilter) filters[index];
    int rest = pending & ~(1 << index);
    long[] members = filter.members;
    if (filter.low == filter.high) {
      seek(block, position + 1, rowsOf(block, position, range, filter.low), rest);
    } else if (members != null && looksUp(filter, RowRange.size(range))) {
      for (int i = 0; position == 0 && i < members.length; i++) {
        block.touchKey(members[i], touches);
      }
      touches.run();
      for (long member : members) {
        seek(block, position + 1, rowsOf(block, position, range, member), rest);
      }
    } else {
      int from = RowRange.firstAtLeast(block, filter.column, range, filter.low);
      int to = RowRange.to(range);
      if (filter.high < block.max(filter.column)) {
        to = RowRange.firstAtLeast(block, filter.column, RowRange.of(from, to), filter.high + 1);
      }
      if (from < to) {
        found(RowRange.of(from, to), members == null ? rest : pending);
      }
    }
  }

  /** Whether each value that a bound filter passes is sought by itself among so many rows. */
  static boolean looksUp(ValueFilter filter, int rows) {
    long[] members = filter.members;
    return members == null
        ? filter.low == filter.high
        : members.length <= rows / MIN_SEARCH_ROWS + 1;
  }

  private static long rowsOf(Block block, int position, long range, long value) {
    return position == 0
        ? block.keyRange(value)
        : RowRange.search(block, block.sortColumn(position), range, value);
  }

  /** Which of the pending filters passes one range of time, or -1. */
  int timeRangeAmong(int pending) {
    int index = valueFilterOf(ExprShapes.TIME, pending);
    return index >= 0 && ((ValueFilter) filters[index]).members == null ? index : -1;
  }

  /** The rows that such a filter passes, among some of one key's. */
  long timesWithin(Block block, int from, int to, int index) {
    ValueFilter range = (ValueFilter) filters[index];
    return TimeRuns.within(block, from, to, range.low, range.high);
  }

  /** The filters that a zone's bounds leave open, or -1 if none of its rows can pass. */
  int judgeZone(Block block, int zone, int pending) {
    int open = pending;
    for (int left = pending; left != 0; left &= left - 1) {
      Verdict verdict = filters[Integer.numberOfTrailingZeros(left)].judgeZone(block, zone);
      if (verdict == Verdict.NONE) {
        return -1;
      }
      open &= verdict == Verdict.ALL ? ~Integer.lowestOneBit(left) : -1;
    }
    return open;
  }

  /**
   * Tests rows of one zone, and returns how many are left. While many remain, ranges are tested on
   * all of them, into a bitmap. The other filters are left {@link #untested}.
   */
  int sift(Block block, int from, int count, int pending) {
    int passed = count;
    untested = pending;
    while (untested != 0 && passed > count / SPARSE_SHARE) {
      int index = mostSelective(untested);
      ColumnFilter filter = filters[index];
      if (filter instanceof ValueFilter range) {
        block.match(range.column, from, count, range.low, range.high, matches, work);
      } else if (filter instanceof UnequalFilter unequal && !block.hasNulls(filter.column)) {
        unequal.match(block, from, count, matches, work);
      } else {
        break;
      }
      int before = passed;
      passed = intersect(count, before == count);
      if (filter instanceof ValueFilter && !filter.isPlainRange(block)) {
        break;
      }
      filter.record(before, passed);
      untested &= ~(1 << index);
    }
    return passed;
  }

  int untested() {
    return untested;
  }

  /** Keeps the listed rows that pass, and returns how many do. */
  int refine(Block block, int[] rows, int count, int pending) {
    int passed = count;
    for (int left = pending; left != 0 && passed > 0; ) {
      int index = mostSelective(left);
      int before = passed;
      passed = filters[index].refine(block, rows, before, work);
      filters[index].record(before, passed);
      left &= ~(1 << index);
    }
    return passed;
  }

  /** Keeps the survivors that the last test matched, and counts them. */
  private int intersect(int count, boolean allSurvived) {
    int last = (count - 1) / Long.SIZE;
    matches[last] &= -1L >>> -count;
    int passed = 0;
    for (int word = 0; word <= last; word++) {
      survivors[word] = allSurvived ? matches[word] : matches[word] & survivors[word];
      passed += Long.bitCount(survivors[word]);
    }
    return passed;
  }

  /** Lists the rows that the last {@link #sift} left, in {@code rows} from {@code at} on. */
  void list(int from, int count, int passed, int[] rows, int at) {
    if (passed == count) {
      for (int i = 0; i < count; i++) {
        rows[at + i] = from + i;
      }
      return;
    }
    for (int word = 0, listed = at; listed < at + passed; word++) {
      int first = from + word * Long.SIZE;
      for (long bits = survivors[word]; bits != 0; bits &= bits - 1) {
        rows[listed++] = first + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  private int mostSelective(int pending) {
    int best = Integer.numberOfTrailingZeros(pending);
    for (int left = pending & (pending - 1); left != 0; left &= left - 1) {
      int index = Integer.numberOfTrailingZeros(left);
      if (filters[index].rank() < filters[best].rank()) {
        best = index;
      }
    }
    return best;
  }
}

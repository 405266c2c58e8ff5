package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.read.ColumnFilter.Verdict;
import io.varve.segment.Block;
import io.varve.segment.RowRange;
import java.util.List;

/**
 * Finds a block's rows that pass some filters. It seeks along the sort columns as far as the
 * filters reach, skips zones, and tests only what is left. A set of filters is a bit mask.
 */
final class RowFinder {
  /** Fewer rows than this are tested sooner than searched. */
  private static final int MIN_SEARCH_ROWS = 24;

  /** Takes the ranges that seeking has left, each with the filters that it has not settled. */
  interface Ranges {
    void accept(int from, int to, int pending);
  }

  private final ColumnFilter[] filters;
  private final int[] selected;
  private final long[] work;

  RowFinder(List<ColumnFilter> filters, Scratch scratch) {
    this.filters = filters.toArray(ColumnFilter[]::new);
    selected = scratch.ints();
    work = scratch.cells().values;
  }

  /** Narrows a block to the ranges that may hold rows that pass the {@code active} filters. */
  void seek(Block block, int active, Ranges ranges) {
    int pending = active;
    for (int left = active; left != 0; left &= left - 1) {
      Verdict verdict = filters[Integer.numberOfTrailingZeros(left)].bind(block);
      if (verdict == Verdict.NONE) {
        return;
      }
      pending &= verdict == Verdict.ALL ? ~Integer.lowestOneBit(left) : -1;
    }
    seek(block, 0, RowRange.of(0, block.rows()), pending, ranges);
  }

  /** Within {@code range}, the sort columns before {@code position} are constant. */
  private void seek(Block block, int position, long range, int pending, Ranges ranges) {
    int size = RowRange.size(range);
    if (size == 0) {
      return;
    }
    boolean worthIt = pending != 0 && (position == 0 || size >= MIN_SEARCH_ROWS);
    int column = worthIt ? block.sortColumn(position) : -1;
    int index = column < 0 ? -1 : valueFilterOf(column, pending);
    if (index >= 0) {
      narrow(block, position, range, index, pending, ranges);
    } else if (column >= 0 && block.min(column) == block.max(column) && !block.hasNulls(column)) {
      seek(block, position + 1, range, pending, ranges);
    } else {
      ranges.accept(RowRange.from(range), RowRange.to(range), pending);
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

  private void narrow(
      Block block, int position, long range, int index, int pending, Ranges ranges) {
    ValueFilter filter = (ValueFilter) filters[index];
    int rest = pending & ~(1 << index);
    long[] members = filter.members;
    if (filter.low == filter.high) {
      seek(block, position + 1, rowsOf(block, position, range, filter.low), rest, ranges);
    } else if (members != null && members.length <= RowRange.size(range) / MIN_SEARCH_ROWS + 1) {
      for (long member : members) {
        seek(block, position + 1, rowsOf(block, position, range, member), rest, ranges);
      }
    } else {
      int from = RowRange.firstAtLeast(block, filter.column, range, filter.low);
      int to = RowRange.to(range);
      if (filter.high < block.max(filter.column)) {
        to = RowRange.firstAtLeast(block, filter.column, RowRange.of(from, to), filter.high + 1);
      }
      if (from < to) {
        ranges.accept(from, to, members == null ? rest : pending);
      }
    }
  }

  private static long rowsOf(Block block, int position, long range, long value) {
    return position == 0
        ? block.keyRange(value)
        : RowRange.search(block, block.sortColumn(position), range, value);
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

  /** Tests rows against at least one filter, lists those that pass, and returns how many do. */
  int select(Block block, int from, int count, int pending) {
    int passed = count;
    int left = pending;
    while (left != 0 && passed > 0) {
      int index = mostSelective(left);
      ColumnFilter filter = filters[index];
      int before = passed;
      passed =
          before == count
              ? filter.select(block, from, count, selected, work)
              : filter.refine(block, selected, before, work);
      filter.record(before, passed);
      left &= ~(1 << index);
    }
    return passed;
  }

  /** The rows that {@link #select} listed. */
  int[] selected() {
    return selected;
  }

  private int mostSelective(int pending) {
    int best = Integer.numberOfTrailingZeros(pending);
    for (int left = pending & (pending - 1); left != 0; left &= left - 1) {
      int index = Integer.numberOfTrailingZeros(left);
      if (filters[index].passRate() < filters[best].passRate()) {
        best = index;
      }
    }
    return best;
  }
}

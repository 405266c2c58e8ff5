package io.varve.query.exec.read;

import static io.varve.segment.column.Block.ZONE_ROWS;

import io.varve.query.exec.read.ColumnFilter.Verdict;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out which of a block's pages a {@link RowFinder} and its reader will touch, and reads only
 * those that are local. Each run gets a step further once those that it wanted have been fetched:
 * first the directory of keys and the zones' bounds, and then the rows.
 *
 * <p>It may want too much. A page that it misses is fetched when it is read, which is only slow.
 */
final class PageFinder {
  private final Block block;
  private final WantedPages pages;

  /** Those that the block's bounds, and then the directory of keys, leave open. */
  private final List<ColumnFilter> pending = new ArrayList<>();

  private final LongArrayList ranges = new LongArrayList();

  private PageFinder(Block block, WantedPages pages) {
    this.block = block;
    this.pages = pages;
  }

  /** Adds the pages for reading some {@code columns} of the rows that pass some filters. */
  static void find(Block block, List<ColumnFilter> filters, IntStream columns, WantedPages pages) {
    new PageFinder(block, pages).find(filters, columns);
  }

  /** Adds the pages for looking up each key that a filter names. Tells whether they are local. */
  static boolean wantKeys(Block block, ValueFilter keys, WantedPages pages) {
    return keys.wantStrings(block, pages)
        && (keys.bind(block) == Verdict.NONE || wantAll(block, keys.listed(), pages));
  }

  private static boolean wantAll(Block block, long[] keys, WantedPages pages) {
    boolean local = true;
    for (long key : keys) {
      local &= block.wantKey(key, pages);
    }
    return local;
  }

  private void find(List<ColumnFilter> filters, IntStream read) {
    boolean bound = true;
    for (ColumnFilter filter : filters) {
      boolean canBind = filter.wantStrings(block, pages);
      Verdict verdict = canBind ? filter.bind(block) : Verdict.SOME;
      if (verdict == Verdict.NONE) {
        return;
      } else if (verdict == Verdict.SOME) {
        pending.add(filter);
      }
      bound &= canBind;
    }
    boolean local = findKeys() && bound;
    int[] decoded = read.toArray();
    int[] columns = IntStream.concat(IntStream.of(decoded), testedColumns()).distinct().toArray();
    if (local && ranges.isEmpty()) {
      return;
    }
    for (int column : columns) {
      local &= block.wantZones(column, pages);
      // A filter has asked for what it needs of its own column's strings.
      if (IntStream.of(decoded).anyMatch(each -> each == column)
          || filters.stream().noneMatch(filter -> filter.column == column)) {
        block.wantDictionary(column, pages);
      }
    }
    for (int i = 0; local && i < ranges.size(); i++) {
      int from = RowRange.from(ranges.getLong(i));
      int to = RowRange.to(ranges.getLong(i));
      wantSearches(from, to);
      wantZones(from, to, pending, columns);
      wantEnds(from, to);
    }
  }

  /** Lists the rows of each key that is looked up, or else all. Tells whether it could. */
  private boolean findKeys() {
    ValueFilter keys = pendingOn(block.sortColumn(0));
    if (keys != null && !keys.wantStrings(block, pages)) {
      return false;
    }
    if (keys == null || !RowFinder.looksUp(keys, block.rows())) {
      ranges.add(RowRange.of(0, block.rows()));
      return true;
    }
    pending.remove(keys);
    long[] listed = keys.listed();
    if (!wantAll(block, listed, pages)) {
      return false;
    }
    LongStream.of(listed)
        .map(block::keyRange)
        .filter(range -> RowRange.size(range) > 0)
        .forEach(ranges::add);
    return true;
  }

  /** {@link TimeRuns} reads the key to search the times of many. */
  private IntStream testedColumns() {
    boolean runs =
        TimeRuns.suits(block)
            && pendingOn(ExprShapes.TIME) != null
            && ranges.contains(RowRange.of(0, block.rows()));
    IntStream tested = pending.stream().mapToInt(filter -> filter.column);
    return runs ? IntStream.concat(tested, IntStream.of(block.sortColumn(0))) : tested;
  }

  /**
   * A search for times alone reads the zones at the ends of a range, and those that hold the times.
   * Any other may read all of its column.
   */
  private void wantSearches(int from, int to) {
    for (int position = 0; block.sortColumn(position) >= 0; position++) {
      ValueFilter filter = pendingOn(block.sortColumn(position));
      if (filter == null) {
        continue;
      }
      if (filter.column != ExprShapes.TIME || filter.isEquality() || isSearchedBefore(position)) {
        block.wantRows(filter.column, from, to, pages);
      } else {
        wantZones(from, to, List.of(filter), testedColumns().toArray());
        return;
      }
    }
  }

  /** A few rows of a zone are tested without a look at its bounds. */
  private void wantEnds(int from, int to) {
    for (ColumnFilter filter : pending) {
      block.wantRows(filter.column, from, Math.min(to, nextZone(from)), pages);
      block.wantRows(filter.column, Math.max(from, nextZone(to - 1) - ZONE_ROWS), to, pages);
    }
  }

  private boolean isSearchedBefore(int position) {
    return IntStream.range(0, position).anyMatch(each -> pendingOn(block.sortColumn(each)) != null);
  }

  /** Adds some columns in the zones of a range that no filter rules out. */
  private void wantZones(int from, int to, List<ColumnFilter> filters, int... columns) {
    for (int start = from, end; start < to; start = nextZone(end)) {
      end = filters.isEmpty() ? to : start;
      while (end < to && mayPass(end / ZONE_ROWS, filters)) {
        end = Math.min(to, nextZone(end));
      }
      for (int i = 0; start < end && i < columns.length; i++) {
        block.wantRows(columns[i], start, end, pages);
      }
    }
  }

  private static int nextZone(int row) {
    return (row / ZONE_ROWS + 1) * ZONE_ROWS;
  }

  private boolean mayPass(int zone, List<ColumnFilter> filters) {
    for (ColumnFilter filter : filters) {
      if (filter.judgeZone(block, zone) == Verdict.NONE) {
        return false;
      }
    }
    return true;
  }

  private @Nullable ValueFilter pendingOn(int column) {
    for (ColumnFilter filter : pending) {
      if (filter.column == column && filter instanceof ValueFilter values) {
        return values;
      }
    }
    return null;
  }
}

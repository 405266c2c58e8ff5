package io.varve.segment;

import static io.varve.segment.column.Block.ZONE_ROWS;
import static io.varve.segment.column.Identities.KEY;
import static io.varve.segment.column.Identities.TIME;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.Identities;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowRange;
import io.varve.segment.column.RowSorter;
import io.varve.segment.column.TextHash;
import io.varve.segment.column.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Looks for some identities in a unique table's segments. Those are sorted by key and time, so it
 * reads only the rows that agree with an identity in both. Safe for many threads.
 */
public final class IdentitySearch {
  private static final int REST = TIME + 1;

  /** Told of the sought identities of one key, as a range of their sorted positions. */
  private interface KeyVisitor {
    void visit(int from, int to);
  }

  private final Identities sought;
  private final int[] columns;
  private final TextHash hashing;

  // The identities are sorted by cell, key, time and the hash of their other columns.
  private final long[] cells;
  private final long[] times;

  /** Half of that hash, above the number of the identity's row. */
  private final long[] hashedRows;

  /** For the first position of each key, the first of the next. */
  private final int[] keyEnds;

  /** {@code identities} has the table's identity columns, which segments have at those indexes. */
  public IdentitySearch(RowBatch identities, int[] columns) {
    sought = Identities.of(identities);
    this.columns = columns;
    long[] unsorted = new long[identities.rows()];
    Arrays.setAll(unsorted, row -> KeyCells.of(sought, row));
    int[] order =
        RowSorter.order(
            List.of(
                Vector.of(ColumnType.LONG, unsorted),
                identities.column(KEY),
                identities.column(TIME)),
            unsorted.length);
    cells = Vector.take(unsorted, order);
    times = Vector.take(identities.column(TIME).values(), order);
    long[] keys = Vector.take(identities.column(KEY).values(), order);
    hashedRows = new long[order.length];
    keyEnds = new int[order.length];
    for (int first = 0; first < order.length; first = keyEnds[first]) {
      keyEnds[first] = Chunk.endOfRun(keys, first, keys.length);
    }
    hashing = sortBy(TextHash.PLAIN, order) ? TextHash.KEYED : TextHash.PLAIN;
    if (hashing == TextHash.KEYED) {
      var _ = sortBy(hashing, order);
    }
  }

  /** Fills {@link #hashedRows}, and tells whether very many of one key and time have one hash. */
  private boolean sortBy(TextHash hash, int[] order) {
    Arrays.setAll(
        hashedRows, i -> sought.hashFrom(REST, order[i], hash) << Integer.SIZE | order[i]);
    boolean crowded = false;
    for (int first = 0; first < order.length; first = keyEnds[first]) {
      for (int from = first, to; from < keyEnds[first]; from = to) {
        to = Chunk.endOfRun(times, from, keyEnds[first]);
        Arrays.sort(hashedRows, from, to);
        for (int at = from + TextHash.LONG_CHAIN; at < to; at++) {
          crowded |= (hashedRows[at] ^ hashedRows[at - TextHash.LONG_CHAIN]) >>> Integer.SIZE == 0;
        }
      }
    }
    return crowded;
  }

  /**
   * Sets the rows of the identities that a segment has, and tells whether it has any.
   *
   * @param cellRange the segment's {@link SegmentSummary#cells}
   */
  public boolean find(Segment segment, int cellRange, BitSet found) {
    Block block = segment.raw();
    if (block.sortColumn(KEY) != columns[KEY] || block.sortColumn(TIME) != columns[TIME]) {
      throw new IllegalArgumentException("A unique table's segment is sorted by key and time");
    }
    var held = new Identities(block, columns);
    boolean[] any = {false};
    forEachKey(segment, cellRange, (from, to) -> any[0] |= find(held, from, to, found));
    return any[0];
  }

  private boolean find(Identities held, int first, int end, BitSet found) {
    Block block = held.block();
    long rows = rowsOfKey(block, first);
    boolean any = false;
    int row = RowRange.firstAtLeast(block, 0, rows, times[first]);
    for (int from = first, to; from < end && row < RowRange.to(rows); from = to) {
      long time = block.get(0, row);
      if (time < times[from]) {
        row = seek(block, row, RowRange.to(rows), times[from]);
        to = from;
      } else if (time > times[from]) {
        to = firstAtLeast(times, from + 1, end, time);
      } else {
        to = Chunk.endOfRun(times, from, end);
        for (; row < RowRange.to(rows) && block.get(0, row) == time; row++) {
          any |= match(held, row, from, to, found);
        }
      }
    }
    return any;
  }

  /** Compares one row with the identities that have its key and time. */
  private boolean match(Identities held, int row, int from, int to, BitSet found) {
    long hash = held.hashFrom(REST, row, hashing) << Integer.SIZE;
    boolean any = false;
    for (int at = firstAtLeast(hashedRows, from, to, hash);
        at < to && (hashedRows[at] ^ hash) >>> Integer.SIZE == 0;
        at++) {
      if (held.sameFrom(REST, row, sought, (int) hashedRows[at])) {
        found.set((int) hashedRows[at]);
        any = true;
      }
    }
    return any;
  }

  /** The first row with at least some time, after one that is earlier. It is usually near. */
  private static int seek(Block block, int earlier, int end, long time) {
    int low = earlier;
    for (int step = 1; step < ZONE_ROWS / 8 && low + step < end; step *= 2) {
      if (block.get(0, low + step) >= time) {
        return RowRange.firstAtLeast(block, 0, RowRange.of(low + 1, low + step), time);
      }
      low += step;
    }
    return RowRange.firstAtLeast(block, 0, RowRange.of(low + 1, end), time);
  }

  /** Adds the pages that {@link #find} will read, as far as the local ones tell. */
  public void want(Segment segment, int cellRange, WantedPages pages) {
    Block block = segment.raw();
    boolean local = true;
    for (int column : columns) {
      local &= block.wantDictionary(column, pages);
      local &= block.wantZones(column, pages);
    }
    if (local) {
      forEachKey(segment, cellRange, (from, to) -> want(block, from, to, pages));
    }
  }

  private void want(Block block, int first, int end, WantedPages pages) {
    long key = keyIn(block, first);
    if ((sought.isText(KEY) && key < 0) || !block.wantKey(key, pages)) {
      return;
    }
    long rows = block.keyRange(key);
    for (int from = RowRange.from(rows), to; from < RowRange.to(rows); from = to) {
      int zone = from / ZONE_ROWS;
      to = Math.min(RowRange.to(rows), (zone + 1) * ZONE_ROWS);
      int at = firstAtLeast(times, first, end, block.zoneMin(0, zone));
      if (at < end && times[at] <= block.zoneMax(0, zone)) {
        for (int position = TIME; position < columns.length; position++) {
          block.wantRows(columns[position], from, to, pages);
        }
      }
    }
  }

  /** Visits the identities within a segment's cells and times. */
  private void forEachKey(Segment segment, int cellRange, KeyVisitor visitor) {
    int end = firstAtLeast(cells, 0, cells.length, KeyCells.endOf(cellRange));
    for (int first = firstAtLeast(cells, 0, end, KeyCells.firstOf(cellRange));
        first < end;
        first = keyEnds[first]) {
      int from = firstAtLeast(times, first, keyEnds[first], segment.minTime());
      int to = firstAtLeast(times, from, keyEnds[first], segment.maxTime() + 1);
      if (from < to) {
        visitor.visit(from, to);
      }
    }
  }

  private long rowsOfKey(Block block, int position) {
    long key = keyIn(block, position);
    return sought.isText(KEY) && key < 0 ? RowRange.EMPTY : block.keyRange(key);
  }

  /** The key at a sorted position as a block codes it, or -1 for a string that the block lacks. */
  private long keyIn(Block block, int position) {
    int row = (int) hashedRows[position];
    return sought.isText(KEY)
        ? block.dictionary(columns[KEY]).codeOf(sought.text(KEY, row))
        : sought.value(KEY, row);
  }

  private static int firstAtLeast(long[] sorted, int from, int to, long value) {
    int low = from;
    int high = from < to && sorted[from] >= value ? from : to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

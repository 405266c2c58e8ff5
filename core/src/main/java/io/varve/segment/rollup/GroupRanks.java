package io.varve.segment.rollup;

import io.varve.segment.bytes.HeapBudget;
import java.util.Arrays;

/**
 * Numbers packed keys of few bits in ascending order, with a bit for each possible key. All keys
 * are marked first, and each then finds its number by counting the marks below it.
 *
 * <p>Unlike hashing this has no branch to guess, so the cache misses of many rows overlap. The
 * groups need no sorting, and it is known how many there are before anything is added up.
 */
final class GroupRanks {
  static final int MAX_BITS = 26;

  private static final int CELL_SHIFT = 5;
  private static final int IN_CELL = (1 << CELL_SHIFT) - 1;

  /** The low half of a cell marks 32 keys, and the high half counts the marks in earlier cells. */
  private final long[] cells;

  private final HeapBudget budget;
  private int[] keyOfRow = {};
  private int size;

  /** For keys below two to the power of {@code bits}. */
  GroupRanks(int bits, HeapBudget budget) {
    this.budget = budget;
    budget.take((long) cellsFor(bits) * Long.BYTES);
    cells = new long[cellsFor(bits)];
  }

  static int cellsFor(int bits) {
    return 1 << Math.max(0, bits - CELL_SHIFT);
  }

  void makeRoom(int rows) {
    if (rows > keyOfRow.length) {
      budget.take((long) (rows - keyOfRow.length) * Integer.BYTES);
      keyOfRow = new int[rows];
    }
  }

  /** Takes the keys of the rows from {@code first} on. */
  void mark(long[] keys, int count, int first) {
    long[] own = cells;
    int[] kept = keyOfRow;
    for (int row = 0; row < count; row++) {
      int key = (int) keys[row];
      kept[first + row] = key;
      own[key >>> CELL_SHIFT] |= 1L << (key & IN_CELL);
    }
  }

  /** Ends the marking, and tells how many keys differ. */
  int count() {
    int before = 0;
    for (int cell = 0; cell < cells.length; cell++) {
      long marks = cells[cell];
      cells[cell] = (long) before << Integer.SIZE | marks;
      before += Long.bitCount(marks);
    }
    size = before;
    return before;
  }

  /** Finds the groups of some rows. */
  void assign(int first, int count, int[] groups) {
    long[] own = cells;
    int[] kept = keyOfRow;
    for (int row = 0; row < count; row++) {
      int key = kept[first + row];
      long cell = own[key >>> CELL_SHIFT];
      groups[row] = (int) (cell >>> Integer.SIZE) + Integer.bitCount((int) cell & ~(-1 << key));
    }
  }

  /** Hands over the keys in order, each joined with the same higher bits, and forgets them. */
  long[] drain(long higher) {
    long[] keys = new long[size];
    for (int cell = 0, group = 0; cell < cells.length; cell++) {
      for (int marks = (int) cells[cell]; marks != 0; marks &= marks - 1) {
        keys[group++] = higher | ((long) cell << CELL_SHIFT) | Integer.numberOfTrailingZeros(marks);
      }
    }
    Arrays.fill(cells, 0);
    return keys;
  }
}

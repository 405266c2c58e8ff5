package io.varve.segment.column;

import io.varve.schema.ColumnType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A stable sort of rows by several columns, nulls first.
 *
 * <p>Columns are packed into as few 64-bit words as their ranges allow, last column lowest, so a
 * key and a time within one hour usually take a single word.
 */
public final class RowSorter {

  private final int rows;
  private final int[] order;
  private final long[] words;
  private int usedBits;
  private boolean manyWords;

  /** Rows in sorted order, and where each run of equal ones starts in it, then the row count. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Groups(int[] order, int[] starts) {}

  private RowSorter(int rows) {
    this.rows = rows;
    order = new int[rows];
    Arrays.setAll(order, row -> row);
    words = new long[rows];
  }

  /** The rows' numbers in sorted order. Strings sort by their codes. */
  public static int[] order(List<Vector> columns, int rows) {
    return sort(columns, rows).order;
  }

  /** Sorts, and finds the runs of equal rows. */
  static Groups group(List<Vector> columns, int rows) {
    RowSorter sorter = sort(columns, rows);
    IntArrayList starts = new IntArrayList();
    for (int i = 0; i < rows; i++) {
      if (i == 0
          || sorter.words[i] != sorter.words[i - 1]
          || (sorter.manyWords && sorter.differs(columns, i))) {
        starts.add(i);
      }
    }
    starts.add(rows);
    return new Groups(sorter.order, starts.toIntArray());
  }

  private boolean differs(List<Vector> columns, int i) {
    for (Vector column : columns) {
      if (!column.same(order[i], order[i - 1])) {
        return true;
      }
    }
    return false;
  }

  private static RowSorter sort(List<Vector> columns, int rows) {
    RowSorter sorter = new RowSorter(rows);
    for (Vector column : columns.reversed()) {
      sorter.addValues(column.type() == ColumnType.DOUBLE ? ordinals(column) : column);
      sorter.addNulls(column);
    }
    sorter.sortByWords();
    return sorter;
  }

  /** Maps a double's bits to a long that compares as {@link Double#compare} does, and back. */
  public static long ordinalOfDouble(long bits) {
    return bits ^ ((bits >> (Long.SIZE - 1)) >>> 1);
  }

  private static Vector ordinals(Vector doubles) {
    long[] ordinals = Arrays.stream(doubles.values()).map(RowSorter::ordinalOfDouble).toArray();
    return new Vector(ColumnType.LONG, ordinals, doubles.nulls(), Dictionary.EMPTY);
  }

  private void addValues(Vector column) {
    int bits = column.bounds().bits();
    if (bits == 0) {
      return;
    }
    int shift = reserve(bits);
    long min = column.bounds().min();
    long[] values = column.values();
    for (int i = 0; i < rows; i++) {
      int row = order[i];
      words[i] |= column.isNull(row) ? 0 : (values[row] - min) << shift;
    }
  }

  private void addNulls(Vector column) {
    if (column.nulls() != null) {
      long present = 1L << reserve(1);
      for (int i = 0; i < rows; i++) {
        words[i] |= column.isNull(order[i]) ? 0 : present;
      }
    }
  }

  private int reserve(int bits) {
    if (usedBits + bits > Long.SIZE) {
      sortByWords();
      Arrays.fill(words, 0);
      usedBits = 0;
      manyWords = true;
    }
    usedBits += bits;
    return usedBits - bits;
  }

  private void sortByWords() {
    WordSorter.sort(words, order);
  }
}

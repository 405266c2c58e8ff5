package io.varve.segment.column;

import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows: put a row's cells in any order, then {@link #endRow}. A cell that was not put is
 * null. For one thread.
 */
public final class RowBatchBuilder {
  /** Small, since late events make many builders of a row or two. */
  private static final int FIRST_CAPACITY = 8;

  private final List<ColumnType> types;
  private final long[][] values;
  private final boolean[][] present;
  private final DictionaryBuilder[] strings;
  private int capacity;
  private int rows;

  /** The rows before this one may have cells from {@link #putAhead}. */
  private int aheadUntil;

  public RowBatchBuilder(List<ColumnType> types) {
    this(types, 0);
  }

  /** With room for so many rows from the start. */
  public RowBatchBuilder(List<ColumnType> types, int expectedRows) {
    capacity = Math.max(FIRST_CAPACITY, expectedRows + 1);
    this.types = List.copyOf(types);
    values = new long[types.size()][capacity];
    present = new boolean[types.size()][capacity];
    strings = new DictionaryBuilder[types.size()];
    Arrays.setAll(strings, _ -> new DictionaryBuilder());
  }

  /** Puts a long or a timestamp, or any other type but a string as {@link Block} codes it. */
  public void putLong(int column, long value) {
    values[column][rows] = value;
    present[column][rows] = true;
  }

  public void putDouble(int column, double value) {
    putLong(column, Double.doubleToLongBits(value));
  }

  public void putBoolean(int column, boolean value) {
    putLong(column, value ? 1 : 0);
  }

  public void putString(int column, String value) {
    putLong(column, strings[column].add(value));
  }

  /** Puts a string straight from a parser's buffer, allocating only if it is new. */
  public void putString(int column, char[] text, int offset, int length) {
    putLong(column, strings[column].add(text, offset, length));
  }

  /**
   * The code of a string of whole characters, which this giver has not given for this column since
   * the last {@link #clear}.
   */
  public int addStringOnce(int column, Object giver, String value) {
    return strings[column].addOnce(giver, value);
  }

  public void putNull(int column) {
    values[column][rows] = 0;
    present[column][rows] = false;
  }

  /** Whether the row that is being put has a value in this column. */
  public boolean isPut(int column) {
    return present[column][rows];
  }

  /** As {@link Block} codes it. */
  public long valuePut(int column) {
    return values[column][rows];
  }

  public String stringPut(int column) {
    return strings[column].get((int) valuePut(column));
  }

  /** Puts values in this row and those after it, which must be among the expected rows. */
  public void putLongs(int column, long[] source, int from, int count) {
    System.arraycopy(source, from, values[column], rows, count);
    Arrays.fill(present[column], rows, rows + count, true);
  }

  /** As {@link #putLongs}, for any rows. {@link #rollbackRow} forgets all that have not ended. */
  public void putAhead(int column, long[] source, int from, int count) {
    aheadUntil = Math.max(aheadUntil, rows + count);
    if (aheadUntil >= capacity) {
      grow(aheadUntil);
    }
    putLongs(column, source, from, count);
  }

  /** Whether the row that is being put has cells from {@link #putAhead}. */
  public boolean isPutAhead() {
    return rows < aheadUntil;
  }

  public void endRow() {
    moveTo(rows + 1);
  }

  /**
   * Makes another row the one that is being put, so that rows can be filled column by column. Only
   * those before it count as ended.
   */
  public void moveTo(int row) {
    rows = row;
    if (rows >= capacity) {
      grow(rows);
    }
  }

  private void grow(int lastRow) {
    capacity = Math.max(lastRow + 1, Math.multiplyExact(capacity, 2));
    for (int column = 0; column < values.length; column++) {
      values[column] = Arrays.copyOf(values[column], capacity);
      present[column] = Arrays.copyOf(present[column], capacity);
    }
  }

  /** Forgets the cells put since the last {@link #endRow}. */
  public void rollbackRow() {
    forgetFrom(rows);
  }

  private void forgetFrom(int first) {
    int end = Math.max(rows + 1, aheadUntil);
    for (int column = 0; column < values.length; column++) {
      Arrays.fill(values[column], first, end, 0);
      Arrays.fill(present[column], first, end, false);
    }
    aheadUntil = 0;
  }

  /** Appends one row of a block with the same types. */
  public void addRow(Block block, int row) {
    for (int column = 0; column < values.length; column++) {
      if (block.isNull(column, row)) {
        putNull(column);
      } else if (types.get(column) == ColumnType.STRING) {
        putString(column, block.dictionary(column).get((int) block.get(column, row)));
      } else {
        putLong(column, block.get(column, row));
      }
    }
    endRow();
  }

  public int rows() {
    return rows;
  }

  public List<ColumnType> types() {
    return types;
  }

  /** An estimate. */
  public long heapBytes() {
    long bytes = (long) capacity * values.length * (Long.BYTES + 1);
    for (DictionaryBuilder dictionary : strings) {
      bytes += dictionary.heapBytes();
    }
    return bytes;
  }

  /** A copy of the rows ended so far. */
  public RowBatch build() {
    List<Vector> columns = new ArrayList<>(values.length);
    for (int column = 0; column < values.length; column++) {
      boolean[] nulls = nullsOf(present[column]);
      long[] copy = Arrays.copyOf(values[column], rows);
      columns.add(new Vector(types.get(column), copy, nulls, strings[column].build()));
    }
    return RowBatch.of(rows, columns);
  }

  private boolean @Nullable [] nullsOf(boolean[] flags) {
    if (rows == 0 || (flags[0] && Arrays.equals(flags, 0, rows - 1, flags, 1, rows))) {
      return null;
    }
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      nulls[row] = !flags[row];
    }
    return nulls;
  }

  /** Drops every row and string, and keeps the memory for the next batch. */
  public void clear() {
    forgetFrom(0);
    for (DictionaryBuilder dictionary : strings) {
      dictionary.clear();
    }
    rows = 0;
  }
}

package io.varve.segment;

import io.varve.schema.ColumnType;

/**
 * Immutable rows, read a column at a time. Safe for many threads, and reads allocate nothing.
 *
 * <p>Every value is a long: a double is its bits, a boolean is 0 or 1, and a string is a code of
 * the column's {@link #dictionary}. A null reads as 0. A column that the block lacks may still be
 * read, and is null in every row.
 */
public interface Block {
  /** The rows that share one {@link #zoneMin} and {@link #zoneMax}. */
  int ZONE_ROWS = 1024;

  int rows();

  /** How many of the table's columns existed when these rows were written. */
  int width();

  /** The type of a column that the block has. */
  ColumnType type(int column);

  /**
   * The column at this position of the sort order, or -1 past its end. Nulls come first, and then
   * values ascend; the codes of a string sort column ascend with their strings.
   */
  int sortColumn(int position);

  long get(int column, int row);

  /** Decodes {@code count} rows, starting at {@code from}, into the start of {@code out}. */
  void read(int column, int from, int count, long[] out);

  /** Decodes the first {@code count} of {@code rows} into the start of {@code out}. */
  void gather(int column, int[] rows, int count, long[] out);

  /**
   * Lists which of {@code count} rows, starting at {@code from}, hold a value from {@code low} to
   * {@code high}, and returns how many do. A null row may be listed only if 0 is in that range.
   *
   * @param work room for {@code count} values
   */
  default int select(
      int column, int from, int count, long low, long high, int[] rows, long[] work) {
    read(column, from, count, work);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      rows[kept] = from + i;
      kept += oneIfWithin(work[i], low, high);
    }
    return kept;
  }

  /** 1 if a value is in a range that is not empty, else 0, without a branch to mispredict. */
  static int oneIfWithin(long value, long low, long high) {
    long offset = value - low;
    long span = high - low;
    long borrow = (~span & offset) | (~(span ^ offset) & (span - offset));
    return (int) (~borrow >>> 63);
  }

  /** False promises that no row is null, so that a kernel need not ask again. */
  boolean hasNulls(int column);

  boolean isNull(int column, int row);

  default void readNulls(int column, int from, int count, boolean[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = isNull(column, from + i);
    }
  }

  default void gatherNulls(int column, int[] rows, int count, boolean[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = isNull(column, rows[i]);
    }
  }

  /** The strings behind a column's codes. It may hold some that no row uses. */
  Dictionary dictionary(int column);

  /**
   * A lower bound of the non-null values, compared as signed longs, which for doubles is not their
   * numeric order. It exceeds {@link #max} if there are none.
   */
  long min(int column);

  long max(int column);

  /** As {@link #min}, for the {@link #ZONE_ROWS} rows from {@code zone * ZONE_ROWS}. */
  default long zoneMin(int column, int zone) {
    return min(column);
  }

  default long zoneMax(int column, int zone) {
    return max(column);
  }

  /**
   * The rows whose first sort column equals {@code key}, as a {@link RowRange}. Only for a sorted
   * block.
   */
  long keyRange(long key);
}

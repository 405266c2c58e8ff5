package io.varve.segment.column;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Matches;
import io.varve.segment.bytes.Touches;
import io.varve.segment.bytes.WantedPages;
import java.util.List;

/**
 * Immutable rows, read a column at a time. Safe for many threads, and reads allocate nothing.
 *
 * <p>Every value is a long: a double is its bits, a boolean is 0 or 1, and a string is a code of
 * the column's {@link #dictionary}. A null reads as 0. A column that the block lacks may still be
 * read, and is null in every row.
 */
public interface Block {
  /** The rows that share one {@link #zoneMin} and {@link #zoneMax}. */
  int ZONE_ROWS = Matches.MAX_ROWS;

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
   * Sets bit i of {@code bits} to whether row {@code from + i} holds a value from {@code low} to
   * {@code high}. The rows must lie in one zone, and the range must not be empty. The bits of null
   * rows are arbitrary, as are those from {@code count} on.
   *
   * @param bits room for a bit a row, and a word more
   * @param work room for {@code count} values
   */
  default void match(
      int column, int from, int count, long low, long high, long[] bits, long[] work) {
    read(column, from, count, work);
    Matches.ofValues(work, count, low, high, bits);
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

  /** Whether each zone's bounds are values of its own rows. */
  default boolean hasExactZones() {
    return false;
  }

  /**
   * The rows whose first sort column equals {@code key}, as a {@link RowRange}. Only for a sorted
   * block.
   */
  long keyRange(long key);

  /** Lists the memory where {@link #keyRange} would start to look. */
  default void touchKey(long key, Touches touches) {}

  /** Lists the memory that tells where some columns have a row, if {@link #touchRows} reads any. */
  default void touchPlaces(int[] columns, int row, Touches touches) {}

  /** Lists the memory of some columns' values from row {@code first} to row {@code last}. */
  default void touchRows(int[] columns, int first, int last, Touches touches) {}

  /**
   * Adds the pages that {@link #keyRange} will read, as far as the local ones tell. It waits for no
   * fetch, and tells whether all that it stands for is local.
   */
  default boolean wantKey(long key, WantedPages pages) {
    return true;
  }

  /** Adds all of the directory that {@link #keyRange} reads, if it has one. */
  default void wantAllKeys(WantedPages pages) {}

  /** As {@link #wantKey}, for a column's {@link #dictionary}. */
  default boolean wantDictionary(int column, WantedPages pages) {
    return true;
  }

  /** The same for only as much of it as finds and decodes some strings. */
  default boolean wantTexts(int column, List<String> texts, WantedPages pages) {
    return wantDictionary(column, pages);
  }

  /** The same for the bounds of a column's zones. */
  default boolean wantZones(int column, WantedPages pages) {
    return true;
  }

  /** The same for a column's values and nulls in at least one row. */
  default boolean wantRows(int column, int from, int to, WantedPages pages) {
    return true;
  }
}

package io.varve.query.exec.group;

import io.varve.query.exec.kernel.Meter;
import io.varve.query.exec.kernel.Workspace;
import java.util.Arrays;

/**
 * Stands in for a {@link GroupTable}'s hashing while its tuples differ in only a few low bits, as
 * nearby ids and the ids of strings do. Those bits, joined, index an array of group numbers.
 */
final class DirectIndex {
  private static final int MAX_BITS = 20;

  /** The array is worth clearing only once there are about this many rows for its entries. */
  private static final int ENTRIES_PER_ROW = 8;

  private final Meter.Room room;
  private final long[] indexes;

  /** For each word: its first value, and how many low bits have ever differed from that. */
  private final long[] firsts;

  private final int[] widths;

  /** A group's number plus one, or 0 if there is no such group. */
  private int[] groups = {};

  private int bits;
  private long rowsSeen;
  private long rowsExpected;

  // How many of the table's tuples the widths allow for, and how many the array holds.
  private int measured;
  private int indexed;

  DirectIndex(int words, Workspace workspace) {
    room = workspace.meter().room();
    indexes = workspace.scratch().cells().values;
    firsts = new long[words];
    widths = new int[words];
  }

  /** Call when the table is cleared. */
  void clear() {
    Arrays.fill(widths, 0);
    groups = new int[0];
    bits = 0;
    rowsSeen = 0;
    rowsExpected = 0;
    measured = 0;
    indexed = 0;
  }

  /** Spares the first of so many rows their hashing, if the array will be worth it by the last. */
  void expect(int rows) {
    rowsExpected = rowsSeen + rows;
  }

  /** Gets ready for a batch, unless the tuples differ too much. Returns whether it did. */
  boolean prepare(GroupTable table, long[][] words, int firstVarying, int rows) {
    if (bits > MAX_BITS) {
      return false;
    }
    for (int position = 0; position < words.length; position++) {
      if (rowsSeen == 0 && position > 0) {
        firsts[position] = words[position][0];
      }
      long differing = position < firstVarying ? 0 : differing(position, words[position], rows);
      for (int tuple = measured; tuple < table.size(); tuple++) {
        differing |= table.word(tuple, position) ^ firsts[position];
      }
      widen(position, Long.SIZE - Long.numberOfLeadingZeros(differing));
    }
    measured = table.size();
    rowsSeen += rows;
    if (bits > MAX_BITS
        || 1L << bits > Math.max(rowsSeen, rowsExpected) * ENTRIES_PER_ROW
        || !room.fits((long) Integer.BYTES << bits)) {
      return false;
    }
    catchUp(table);
    return true;
  }

  private long differing(int position, long[] column, int rows) {
    long first = firsts[position];
    long differing = 0;
    for (int row = 0; row < rows; row++) {
      differing |= column[row] ^ first;
    }
    return differing;
  }

  private void widen(int position, int width) {
    if (width > widths[position]) {
      bits += width - widths[position];
      widths[position] = width;
    }
  }

  private void catchUp(GroupTable table) {
    if (groups.length != 1 << bits) {
      grow();
    }
    for (; indexed < table.size(); indexed++) {
      long index = 0;
      for (int position = 0; position < widths.length; position++) {
        index = index << widths[position] | (table.word(indexed, position) & maskOf(position));
      }
      groups[(int) index] = indexed + 1;
    }
  }

  /**
   * Sorted keys widen it again and again. While only the last word varies, the earlier tuples agree
   * in the new bits, and so move as one.
   */
  private void grow() {
    int[] before = groups;
    groups = new int[1 << bits];
    int last = widths.length - 1;
    if (widths[last] == bits) {
      int at = (int) firsts[last] & (groups.length - 1) & -before.length;
      System.arraycopy(before, 0, groups, at, before.length);
    } else {
      indexed = 0;
    }
  }

  private long maskOf(int position) {
    return (1L << widths[position]) - 1;
  }

  /** As {@link GroupTable#number}, for ascending rows of the batch last prepared. */
  void number(GroupTable table, long[][] words, int[] rows, int count, int[] out) {
    int last = words.length - 1;
    long[] source = widths[last] == bits ? words[last] : joined(words, rows[count - 1] + 1);
    int[] known = groups;
    int mask = known.length - 1;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int index = (int) source[row] & mask;
      int group = known[index] - 1;
      if (group < 0) {
        group = table.append(words, row);
        known[index] = group + 1;
      }
      out[i] = group;
    }
    measured = table.size();
    indexed = measured;
  }

  private long[] joined(long[][] words, int rows) {
    Arrays.fill(indexes, 0, rows, 0);
    for (int position = 0; position < words.length; position++) {
      long[] column = words[position];
      int width = widths[position];
      long mask = maskOf(position);
      for (int row = 0; width > 0 && row < rows; row++) {
        indexes[row] = indexes[row] << width | (column[row] & mask);
      }
    }
    return indexes;
  }
}

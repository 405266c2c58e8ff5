package io.varve.query.exec.group;

import io.varve.query.exec.kernel.Scratch;
import java.util.Arrays;

/**
 * A shortcut in front of a {@link GroupTable}, for tuples that differ in only a few low bits, as
 * nearby ids and the ids of strings do. Those bits, joined, index an array of group numbers.
 */
final class DirectIndex {
  private static final int MAX_BITS = 20;

  /** The array is worth clearing only once there are about this many rows for its entries. */
  private static final int ENTRIES_PER_ROW = 8;

  private final long[] indexes;
  private final int[] missedAt;
  private final int[] missedRows;
  private final int[] missedGroups;

  /** For each word: its first value, and how many low bits have ever differed from that. */
  private final long[] firsts;

  private final int[] widths;

  /** A group's number plus one, or 0 if it has not been looked up. */
  private int[] groups = {};

  private int bits;
  private boolean stale = true;
  private long rowsSeen;

  DirectIndex(int words, Scratch scratch) {
    indexes = scratch.cells().values;
    missedAt = scratch.ints();
    missedRows = scratch.ints();
    missedGroups = scratch.ints();
    firsts = new long[words];
    widths = new int[words];
  }

  /** Computes each row's index, unless the tuples differ too much. Returns whether it did. */
  boolean prepare(long[][] words, int firstVarying, int rows) {
    if (bits > MAX_BITS) {
      return false;
    }
    for (int position = firstVarying; position < words.length; position++) {
      if (rowsSeen == 0 && position > 0) {
        firsts[position] = words[position][0];
      }
      widen(position, words[position], rows);
    }
    rowsSeen += rows;
    if (bits > MAX_BITS || 1L << bits > rowsSeen * ENTRIES_PER_ROW) {
      return false;
    }
    if (stale) {
      groups = new int[1 << bits];
      stale = false;
    }
    Arrays.fill(indexes, 0, rows, 0);
    for (int position = firstVarying; position < words.length; position++) {
      append(words[position], widths[position], rows);
    }
    return true;
  }

  private void widen(int position, long[] column, int rows) {
    long first = firsts[position];
    long differing = 0;
    for (int row = 0; row < rows; row++) {
      differing |= column[row] ^ first;
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(differing);
    if (width > widths[position]) {
      bits += width - widths[position];
      widths[position] = width;
      stale = true;
    }
  }

  private void append(long[] column, int width, int rows) {
    long mask = (1L << width) - 1;
    for (int row = 0; row < rows; row++) {
      indexes[row] = indexes[row] << width | (column[row] & mask);
    }
  }

  /** As {@link GroupTable#number}, for the rows last prepared. */
  void number(GroupTable table, long[][] words, int[] rows, int count, int[] out) {
    int missed = 0;
    for (int i = 0; i < count; i++) {
      int group = groups[(int) indexes[rows[i]]] - 1;
      out[i] = group;
      missedAt[missed] = i;
      missed += group >>> 31;
    }
    for (int i = 0; i < missed; i++) {
      missedRows[i] = rows[missedAt[i]];
    }
    table.number(words, missedRows, missed, missedGroups);
    for (int i = 0; i < missed; i++) {
      out[missedAt[i]] = missedGroups[i];
      groups[(int) indexes[missedRows[i]]] = missedGroups[i] + 1;
    }
  }
}

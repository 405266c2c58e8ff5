package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.CodeMemo;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.exec.kernel.StringIds;
import io.varve.segment.column.Dictionary;
import org.jspecify.annotations.Nullable;

/** Looks each code up once in a scan. */
final class MemoRecoder implements ScanRecoder {
  /** In the memo: a code that this call has already listed as new. */
  private static final int LISTED = -2;

  /** An entry for every code is worth its memory once a row was read for this many codes. */
  private static final int CODES_PER_ROW = 16;

  private final int column;
  private final StringIds strings;
  private final CodeMemo memo;
  private final int[] newCodes;
  private final int[] newIds;
  private @Nullable Dictionary current;
  private int epoch;
  private long base;
  private long rowsRead;

  /** Stands in for the memo while a dictionary too large for that is read at length. */
  private int @Nullable [] whole;

  MemoRecoder(int column, StringIds strings, Scratch scratch) {
    this.column = column;
    this.strings = strings;
    memo = scratch.codeMemo();
    newCodes = scratch.ints();
    newIds = scratch.ints();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Codes mean the same only in the very same dictionary.
  public void recode(Dictionary dictionary, Cells cells, int from, int to) {

    if (current != dictionary || epoch != strings.epoch()) {
      current = dictionary;
      epoch = strings.epoch();
      base = memo.claim(column, dictionary.size());
      rowsRead = 0;
      whole = null;
    }
    rowsRead += to - from;
    if (whole == null
        && dictionary.size() > CodeMemo.SIZE
        && rowsRead * CODES_PER_ROW >= dictionary.size()) {
      whole = new int[dictionary.size()];
    }
    int firstNew = recodeKnown(cells, from, to);
    if (firstNew == to) {
      return;
    }
    int count = listNew(cells, firstNew, to);
    System.arraycopy(newCodes, 0, newIds, 0, count);
    strings.replaceCodes(dictionary, newIds, count);
    for (int i = 0; i < count; i++) {
      remember(newCodes[i], newIds[i]);
    }
    // In a dictionary larger than the memo, one new code may have evicted another.
    for (int row = recodeKnown(cells, firstNew, to);
        row < to;
        row = recodeKnown(cells, row + 1, to)) {
      cells.values[row] = strings.idOf(dictionary.get((int) cells.values[row]));
    }
  }

  private int recall(long code) {
    return whole == null ? memo.get(base + code) : whole[(int) code] + CodeMemo.ABSENT;
  }

  private void remember(long code, int id) {
    if (whole == null) {
      memo.put(base + code, id);
    } else {
      whole[(int) code] = id - CodeMemo.ABSENT;
    }
  }

  /** Recodes rows until one has a code that the memo lacks, and returns that row, or the end. */
  private int recodeKnown(Cells cells, int from, int to) {
    long[] values = cells.values;
    boolean[] nulls = cells.nulls;
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        int id = recall(values[row]);
        if (id < 0) {
          return row;
        }
        values[row] = id;
      }
    }
    return to;
  }

  private int listNew(Cells cells, int from, int to) {
    int count = 0;
    for (int row = from; row < to; row++) {
      if (!cells.isNull(row) && recall(cells.values[row]) == CodeMemo.ABSENT) {
        remember(cells.values[row], LISTED);
        newCodes[count++] = (int) cells.values[row];
      }
    }
    return count;
  }
}

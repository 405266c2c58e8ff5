package io.varve.query.exec.read;

import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;

/** A test of one column's stored values, bound to one block at a time. For one thread. */
abstract class ColumnFilter {
  /** Which of some rows a filter can tell will pass, without reading them. */
  enum Verdict {
    NONE,
    SOME,
    ALL
  }

  /** Ranges are tested on many packed values at once, so they go first. Text costs the most. */
  enum Turn {
    FIRST,
    AFTER_RANGES,
    LAST
  }

  final int column;
  private final int turn;
  private long tested = 1;
  private long passed;

  ColumnFilter(int column) {
    this(column, Turn.FIRST);
  }

  ColumnFilter(int column, Turn turn) {
    this.column = column;
    this.turn = turn.ordinal();
  }

  /** Prepares for a block's rows. */
  abstract Verdict bind(Block block);

  /** Adds the pages for binding it, and for the strings that pass. Tells whether they are local. */
  boolean wantStrings(Block block, WantedPages pages) {
    return block.wantDictionary(column, pages);
  }

  Verdict judgeZone(Block block, int zone) {
    return Verdict.SOME;
  }

  /** Whether this is a {@link ValueFilter} whose range alone decides the block's rows. */
  boolean isPlainRange(Block block) {
    return false;
  }

  /** Keeps the listed rows that pass, and returns how many do. */
  abstract int refine(Block block, int[] rows, int count, long[] work);

  /** Keeps the listed rows that are not null, reads their values, and returns how many they are. */
  final int readPresent(Block block, int[] rows, int count, long[] values) {
    int present = block.hasNulls(column) ? dropNulls(block, rows, count) : count;
    if (present > 0 && rows[present - 1] - rows[0] == present - 1) {
      block.read(column, rows[0], present, values);
    } else {
      block.gather(column, rows, present, values);
    }
    return present;
  }

  final int dropNulls(Block block, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      rows[kept] = rows[i];
      kept += block.isNull(column, rows[i]) ? 0 : 1;
    }
    return kept;
  }

  void record(int before, int after) {
    tested += before;
    passed += after;
  }

  /** Its turn, plus the share of rows that it has let through. The lowest goes first. */
  double rank() {
    return turn + (double) passed / tested;
  }
}

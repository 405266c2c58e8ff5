package io.varve.query.exec.read;

import io.varve.segment.Block;

/** A test of one column's stored values, bound to one block at a time. For one thread. */
abstract class ColumnFilter {
  /** Which of some rows a filter can tell will pass, without reading them. */
  enum Verdict {
    NONE,
    SOME,
    ALL
  }

  final int column;
  private long tested = 1;
  private long passed;

  ColumnFilter(int column) {
    this.column = column;
  }

  /** Prepares for a block's rows. */
  abstract Verdict bind(Block block);

  Verdict judgeZone(Block block, int zone) {
    return Verdict.SOME;
  }

  /** Whether this is a {@link ValueFilter} whose range alone decides the block's rows. */
  boolean isPlainRange(Block block) {
    return false;
  }

  /** Keeps the listed rows that pass, and returns how many do. */
  abstract int refine(Block block, int[] rows, int count, long[] work);

  void record(int before, int after) {
    tested += before;
    passed += after;
  }

  /** The share of rows that it has let through. The lowest goes first. */
  double passRate() {
    return (double) passed / tested;
  }
}

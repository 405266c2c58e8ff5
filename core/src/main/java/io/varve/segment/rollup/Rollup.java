package io.varve.segment.rollup;

import io.varve.base.Interval;
import io.varve.segment.column.Block;

/**
 * A projection's rows inside a segment: one for each time bucket and combination of dimensions.
 *
 * <p>Column 0 is the bucket's start, and each dimension keeps its index in the table and the raw
 * rows' dictionary, so an expression over those columns runs on a rollup unchanged. The aggregates
 * have the indexes given here, which lie beyond any table's. A sum, min or max is null where the
 * count is 0, and has its measure's type.
 */
public interface Rollup extends Block {
  /** The column that holds how many raw rows a row stands for. */
  int ROW_COUNT = 1 << 16;

  /** The column that counts a measure's non-null values. */
  static int countOf(int measure) {
    return ROW_COUNT + 1 + 4 * measure;
  }

  static int sumOf(int measure) {
    return countOf(measure) + 1;
  }

  static int minOf(int measure) {
    return countOf(measure) + 2;
  }

  static int maxOf(int measure) {
    return countOf(measure) + 3;
  }

  RollupShape shape();

  /**
   * Which of a file's rows a rollup stands for.
   *
   * @param minKeyRows unless this is 0, only those of the non-null keys that have so many in all
   * @param times whole grains
   */
  record Scope(int minKeyRows, Interval times) {
    public static final Scope ALL = new Scope(0, Interval.ALL);
  }

  default Scope scope() {
    return Scope.ALL;
  }
}

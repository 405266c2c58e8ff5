package io.varve.query.exec.kernel;

import io.varve.segment.column.Dictionary;

/** Numbers strings from 0, in order of first sight. */
public interface StringIds {
  int idOf(String text);

  /**
   * Replaces the first {@code count} codes by the ids of their strings. Many at once are quicker,
   * as their cache misses overlap.
   */
  void replaceCodes(Dictionary dictionary, int[] codes, int count);

  /** Whoever remembers things by id must start afresh when this changes. */
  int epoch();
}

package io.varve.query.exec.rows;

import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Doubles;
import io.varve.query.exec.kernel.StringPool;
import io.varve.query.plan.SortKey;
import io.varve.schema.ColumnType;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/**
 * Turns away the rows that cannot be among the first N, by their first sort key alone.
 *
 * <p>Each row gets a score that never falls as the row gets better. Different rows may tie, so a
 * row is refused only when N others scored strictly higher.
 */
final class Cutoff {
  private static final int PREFIX_CHARS = Long.SIZE / Character.SIZE;

  private final SortKey key;
  private final ColumnType type;
  private final long wanted;
  private final StringPool strings;
  private final long[] scores;
  private final LongHeapPriorityQueue best = new LongHeapPriorityQueue();
  private long least = Long.MIN_VALUE;

  Cutoff(SortKey key, long wanted, StringPool strings, long[] scores) {
    this.key = key;
    this.type = key.expr().type();
    this.wanted = wanted;
    this.strings = strings;
    this.scores = scores;
  }

  /** Lists the rows that are still in the running, and returns how many there are. */
  int select(Cells keys, int rows, int[] selected) {
    long missing = key.nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
    long invert = key.descending() ? 0 : -1;
    for (int row = 0; row < rows; row++) {
      long score = keys.isNull(row) ? missing : ordered(keys.values[row]) ^ invert;
      scores[row] = score;
      if (score > least) {
        admit(score);
      }
    }
    int count = 0;
    for (int row = 0; row < rows; row++) {
      if (scores[row] >= least) {
        selected[count++] = row;
      }
    }
    return count;
  }

  private void admit(long score) {
    if (best.size() == wanted) {
      best.dequeueLong();
    }
    best.enqueue(score);
    if (best.size() == wanted) {
      least = best.firstLong();
    }
  }

  private long ordered(long value) {
    if (type != ColumnType.STRING) {
      return type == ColumnType.DOUBLE ? Doubles.toOrdered(value) : value;
    }
    String text = strings.text(value);
    long prefix = 0;
    for (int i = 0; i < PREFIX_CHARS; i++) {
      prefix = prefix << Character.SIZE | (i < text.length() ? text.charAt(i) : 0);
    }
    return prefix ^ Long.MIN_VALUE;
  }

  /** For a key of longs: the least value that can still get in. */
  long lowest() {
    return key.descending() ? least : Long.MIN_VALUE;
  }

  /** For a key of longs: the greatest value that can still get in. */
  long highest() {
    return key.descending() ? Long.MAX_VALUE : ~least;
  }
}

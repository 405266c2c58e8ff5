package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.base.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * A replace, an edit or an undo that a table has had.
 *
 * @param what equal for one that does the same to another table, or {@link #UNKNOWN}
 * @param changed spans the buckets that it changed, and is {@link Interval#NONE} if there were none
 */
@Since(7)
record Correction(long commit, long what, boolean erases, Interval changed) {
  /** For an undo, and for several that are remembered as one. No other stands for it. */
  static final long UNKNOWN = 0;

  private static final int MAX_KEPT = 64;

  /** Adds it to a table's, of which the oldest become one. */
  List<Correction> after(List<Correction> earlier) {
    List<Correction> all = new ArrayList<>(earlier);
    all.add(this);
    if (all.size() > MAX_KEPT) {
      Correction first = all.removeFirst();
      Correction next = all.getFirst();
      Interval both = CopiedPiece.spanOf(first.changed, next.changed);
      all.set(0, new Correction(next.commit, UNKNOWN, first.erases || next.erases, both));
    }
    return all;
  }

  boolean changedAny() {
    return !changed.equals(Interval.NONE);
  }

  boolean standsFor(Correction other) {
    return what != UNKNOWN && what == other.what && (erases || !other.erases);
  }

  Correction undone() {
    return new Correction(commit, UNKNOWN, erases, changed);
  }
}

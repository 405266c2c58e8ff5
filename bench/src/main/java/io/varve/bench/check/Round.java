package io.varve.bench.check;

import java.util.List;

/**
 * What all parts of one round of checks share.
 *
 * @param nextLimit up to where the bulk is carried into the next round, or {@link #LAST}
 */
record Round(Bulk bulk, int nextLimit, List<Backfill> backfills) {
  static final int LAST = -1;

  boolean isLast() {
    return nextLimit == LAST;
  }

  boolean isBackfilled(long time) {
    for (int nth = 0; nth < backfills.size(); nth++) {
      if (backfills.get(nth).hours().contains(time)) {
        return true;
      }
    }
    return false;
  }
}

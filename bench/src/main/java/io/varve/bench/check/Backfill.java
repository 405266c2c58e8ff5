package io.varve.bench.check;

import io.varve.base.Interval;

/**
 * A backfill that succeeded. Varve names its commit and the positions that it read up to, which
 * makes both of its edges exact. For a system that names neither, each edge is a range.
 *
 * @param commit the first snapshot that shows it, or -1 if unknown
 * @param started before this time no answer can show it
 * @param settled after this time every answer must, if there is no commit to go by
 * @param surelyBelow for each lane, the index below which events were certainly rewritten
 * @param perhapsBelow for each lane, the index from which events were certainly carried unchanged
 */
public record Backfill(
    Interval hours,
    int generation,
    long commit,
    long started,
    long settled,
    int[] surelyBelow,
    int[] perhapsBelow) {

  /** Which reading of what is uncertain to take. */
  enum Certainty {
    SURELY,
    PERHAPS
  }

  boolean shownBy(Receipt receipt, Certainty certainty) {
    if (commit >= 0 && receipt.commit() >= 0) {
      return receipt.commit() >= commit;
    }
    return certainty == Certainty.SURELY ? receipt.sent() > settled : receipt.done() > started;
  }

  /** The index below which a lane's events in these hours were rewritten. */
  int cut(int lane, Certainty certainty) {
    return (certainty == Certainty.SURELY ? surelyBelow : perhapsBelow)[lane];
  }
}

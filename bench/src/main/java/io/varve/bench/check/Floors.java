package io.varve.bench.check;

import java.time.Duration;

/** For each answer, the index below which it must hold every event. */
final class Floors {
  private static final long GRACE = Ledger.VISIBLE_WITHIN.toNanos();

  /** An answer that is not marked stale rests on a snapshot that was current this long before. */
  private static final long STALE_AFTER = Duration.ofSeconds(2).toNanos();

  private final Ledger ledger;

  Floors(Ledger ledger) {
    this.ledger = ledger;
  }

  /** A stale answer's floor can rise for as long as routers may still serve its commit unmarked. */
  boolean isFinal(Receipt receipt) {
    return !receipt.stale() || ledger.unmarked().anyAfter(receipt.commit());
  }

  /** The lowest floor of an answer that is asked from this time on, and is not stale. */
  int usualFrom(long time) {
    return ledger.committed().at(time - GRACE);
  }

  /** Below this an answer is late. */
  int fresh(Receipt receipt) {
    return Math.max(firm(receipt), ledger.acknowledged().at(receipt.sent() - GRACE));
  }

  /**
   * Below this an answer is wrong, even one marked partial: those rows were committed, or its age
   * says that it has them.
   */
  int firm(Receipt receipt) {
    int byItsAge =
        receipt.ageMillis() == Receipt.UNKNOWN_AGE
            ? 0
            : ledger
                .acknowledged()
                .at(receipt.sent() - Duration.ofMillis(receipt.ageMillis()).toNanos());
    return Math.max(byItsAge, committed(receipt));
  }

  /**
   * A stale answer is held to what was committed when its snapshot, or an earlier one, was last
   * known to be current. When it was first served says nothing, since a router may get it late from
   * a peer.
   */
  private int committed(Receipt receipt) {
    if (!receipt.stale()) {
      return ledger.committed().at(receipt.sent() - GRACE);
    }
    long asked = Math.min(ledger.unmarked().lastAskedUpTo(receipt.commit()), receipt.sent());
    return ledger.committed().at(asked - STALE_AFTER);
  }
}

package io.varve.bench.check;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** For each answer, the index below which it must hold every event. */
final class Floors {
  private static final long GRACE = Ledger.VISIBLE_WITHIN.toNanos();

  private final Ledger ledger;
  private final Map<Long, Long> firstAskedAt = new HashMap<>();

  Floors(Ledger ledger) {
    this.ledger = ledger;
    Stream.concat(ledger.answers().stream().map(Answer::receipt), ledger.probeReceipts().stream())
        .forEach(receipt -> firstAskedAt.merge(receipt.commit(), receipt.sent(), Math::min));
  }

  /** Below this an answer is late. */
  int fresh(Receipt receipt) {
    return Math.max(firm(receipt), ledger.acknowledged().at(receipt.sent() - GRACE));
  }

  /**
   * Below this an answer is wrong, even one marked partial: those rows were committed. A stale
   * answer is held to what was committed when its snapshot was first served.
   */
  int firm(Receipt receipt) {
    long asOf = receipt.stale() ? firstAskedAt.getOrDefault(receipt.commit(), 0L) : receipt.sent();
    return ledger.committed().at(asOf - GRACE);
  }
}

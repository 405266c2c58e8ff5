package io.varve.bench.check;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** For each answer, the index below which it must hold every event. */
final class Floors {
  private static final long GRACE = Ledger.VISIBLE_WITHIN.toNanos();

  /** An answer that is not marked stale rests on a snapshot that was current this long before. */
  private static final long STALE_AFTER = Duration.ofSeconds(2).toNanos();

  private final Ledger ledger;

  /** The latest query that got an unmarked answer from each commit or an earlier one. */
  private final NavigableMap<Long, Long> lastUnmarkedAt = new TreeMap<>();

  Floors(Ledger ledger) {
    this.ledger = ledger;
    Stream.concat(ledger.answers().stream().map(Answer::receipt), ledger.probeReceipts().stream())
        .filter(receipt -> !receipt.stale() && !receipt.failed())
        .forEach(receipt -> lastUnmarkedAt.merge(receipt.commit(), receipt.sent(), Math::max));
    long latest = 0;
    for (Map.Entry<Long, Long> entry : lastUnmarkedAt.entrySet()) {
      latest = Math.max(latest, entry.getValue());
      entry.setValue(latest);
    }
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
    Map.Entry<Long, Long> unmarked = lastUnmarkedAt.floorEntry(receipt.commit());
    long asked = unmarked == null ? 0 : Math.min(unmarked.getValue(), receipt.sent());
    return ledger.committed().at(asked - STALE_AFTER);
  }
}

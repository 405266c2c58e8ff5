package io.varve.timeline;

import java.util.List;

/**
 * A replace lock's lease and parts.
 *
 * @param leaseMillis 0 for a job's lock, which lasts as long as its worker's session
 * @param balances for a compaction, each staged bucket's input less its output
 */
record LockBook(
    long id,
    long leaseMillis,
    long renewedAt,
    List<Part> parts,
    List<Arrival> arrivals,
    List<Balance> balances) {
  static final Order<Long, LockBook> ORDER = Order.byLong(LockBook::id);

  private static final Order<Long, Part> PARTS = Order.byLong(Part::number);
  private static final Order<Long, Balance> BALANCES = Order.byLong(Balance::bucket);

  record Part(long number, long rows) {}

  /** A part that some node is receiving. */
  record Arrival(long request, long part, long session) {}

  record Balance(long bucket, Totals totals) {}

  LockBook {
    parts = Index.of(PARTS, parts);
    balances = Index.of(BALANCES, balances);
  }

  Index<Long, Part> partIndex() {
    return Index.of(PARTS, parts);
  }

  Index<Long, Balance> balanceIndex() {
    return Index.of(BALANCES, balances);
  }

  boolean expired(long now) {
    return leaseMillis > 0 && now - renewedAt > leaseMillis;
  }

  LockBook renewed(long now) {
    return new LockBook(id, leaseMillis, now, parts, arrivals, balances);
  }

  LockBook withArrivals(List<Arrival> others) {
    return new LockBook(id, leaseMillis, renewedAt, parts, others, balances);
  }

  LockBook with(Part part, List<Balance> newBalances) {
    List<Arrival> others =
        arrivals.stream().filter(arrival -> arrival.part() != part.number()).toList();
    return new LockBook(id, leaseMillis, renewedAt, partIndex().with(part), others, newBalances);
  }
}

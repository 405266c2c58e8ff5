package io.varve.timeline;

import java.util.List;
import java.util.Objects;

/**
 * A replace lock's lease and parts.
 *
 * @param leaseMillis 0 for a job's lock, which lasts as long as its worker's session
 * @param balances for a compaction, each staged bucket's input less its output
 * @param edited for a DELETE or an UPDATE, the entries that its output stands for
 */
record LockBook(
    long id,
    long leaseMillis,
    long renewedAt,
    List<Part> parts,
    List<Arrival> arrivals,
    List<Balance> balances,
    List<Bucket> edited) {
  static final Order<Long, LockBook> ORDER = Order.byLong(LockBook::id);

  private static final Order<Long, Part> PARTS = Order.byLong(Part::number);
  private static final Order<Long, Balance> BALANCES = Order.byLong(Balance::bucket);

  record Part(long number, long rows, long hash) {}

  /** A part that some node is receiving. */
  record Arrival(long request, long part, long session) {}

  record Balance(long bucket, Totals totals) {}

  LockBook {
    parts = Index.of(PARTS, parts);
    balances = Index.of(BALANCES, balances);
    edited = Index.of(Bucket.ORDER, Objects.requireNonNullElse(edited, List.of()));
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
    return new LockBook(id, leaseMillis, now, parts, arrivals, balances, edited);
  }

  LockBook withArrivals(List<Arrival> others) {
    return new LockBook(id, leaseMillis, renewedAt, parts, others, balances, edited);
  }

  LockBook withBalances(List<Balance> others) {
    return new LockBook(id, leaseMillis, renewedAt, parts, arrivals, others, edited);
  }

  LockBook with(Part part) {
    List<Arrival> others =
        arrivals.stream().filter(arrival -> arrival.part() != part.number()).toList();
    return new LockBook(
        id, leaseMillis, renewedAt, partIndex().with(part), others, balances, edited);
  }

  Index<Long, Bucket> editedIndex() {
    return Index.of(Bucket.ORDER, edited);
  }

  LockBook withEdited(List<Bucket> others) {
    return new LockBook(id, leaseMillis, renewedAt, parts, arrivals, balances, others);
  }
}

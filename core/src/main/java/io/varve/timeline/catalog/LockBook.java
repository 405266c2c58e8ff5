package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.timeline.Bucket;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replace lock's lease and parts.
 *
 * @param leaseMillis 0 for a job's lock, which lasts as long as its worker's session
 * @param balances for a compaction, each staged bucket's input less its output
 * @param edited for a DELETE or an UPDATE, the entries that its output stands for
 * @param counted how far a job's rows have been added up since its last part, if at all
 * @param spared whether a gap in the log has renewed the lease since its holder last did
 * @param silentMillis null unless an election has done so. Else how much of the lease had passed at
 *     the last tick.
 * @param growth its small segments, less the segments that its buckets had before
 */
record LockBook(
    long id,
    long leaseMillis,
    long renewedAt,
    List<Part> parts,
    List<Arrival> arrivals,
    List<Balance> balances,
    List<Bucket> edited,
    @Nullable Count counted,
    boolean spared,
    @Since(5) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long silentMillis,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) long growth) {
  static final Order<Long, LockBook> ORDER = Order.byLong(LockBook::id);

  private static final Order<Long, Part> PARTS = Order.byLong(Part::number);
  private static final Order<Long, Balance> BALANCES = Order.byLong(Balance::bucket);

  record Part(long number, long rows, long hash, long sending) {}

  /** A part that some node is receiving, or that is missing if that session is 0 or has ended. */
  record Arrival(long request, long part, long session) {}

  record Balance(long bucket, Totals totals) {}

  /** The totals of the input and the output in the buckets before a time. */
  record Count(long until, Totals input, Totals output) {
    static final Count NONE = new Count(Long.MIN_VALUE, Totals.NONE, Totals.NONE);
  }

  LockBook {
    parts = Index.of(PARTS, parts);
    balances = Index.of(BALANCES, balances);
    edited = Index.of(Bucket.ORDER, Objects.requireNonNullElse(edited, List.of()));
  }

  static LockBook empty(long id, long leaseMillis, long now) {
    return new LockBook(
        id, leaseMillis, now, List.of(), List.of(), List.of(), List.of(), null, false, null, 0);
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

  LockBook renewed(long now, boolean byGap) {
    return new LockBook(
        id, leaseMillis, now, parts, arrivals, balances, edited, counted, byGap, null, growth);
  }

  LockBook withSilence(long now, long millis) {
    return new LockBook(
        id,
        leaseMillis,
        now - millis,
        parts,
        arrivals,
        balances,
        edited,
        counted,
        spared,
        millis,
        growth);
  }

  LockBook withArrivals(List<Arrival> others) {
    return new LockBook(
        id,
        leaseMillis,
        renewedAt,
        parts,
        others,
        balances,
        edited,
        counted,
        spared,
        silentMillis,
        growth);
  }

  LockBook withBalances(List<Balance> others) {
    return new LockBook(
        id,
        leaseMillis,
        renewedAt,
        parts,
        arrivals,
        others,
        edited,
        counted,
        spared,
        silentMillis,
        growth);
  }

  LockBook with(Part part) {
    List<Arrival> others =
        arrivals.stream().filter(arrival -> arrival.part() != part.number()).toList();
    return new LockBook(
        id,
        leaseMillis,
        renewedAt,
        partIndex().with(part),
        others,
        balances,
        edited,
        null,
        spared,
        silentMillis,
        growth);
  }

  Index<Long, Bucket> editedIndex() {
    return Index.of(Bucket.ORDER, edited);
  }

  LockBook withEdited(List<Bucket> others) {
    return new LockBook(
        id,
        leaseMillis,
        renewedAt,
        parts,
        arrivals,
        balances,
        others,
        counted,
        spared,
        silentMillis,
        growth);
  }

  LockBook grownBy(long more) {
    return new LockBook(
        id,
        leaseMillis,
        renewedAt,
        parts,
        arrivals,
        balances,
        edited,
        counted,
        spared,
        silentMillis,
        growth + more);
  }

  LockBook with(Count count) {
    return new LockBook(
        id,
        leaseMillis,
        renewedAt,
        parts,
        arrivals,
        balances,
        edited,
        count,
        spared,
        silentMillis,
        growth);
  }
}

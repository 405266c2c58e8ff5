package io.varve.bench.check;

import io.varve.base.Interval;
import io.varve.bench.check.Backfill.Certainty;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Checks every hour's row count and sums, once all events are committed and all replaces done. */
final class TotalsCheck {
  /** One hour's totals; the last two are for each {@link Certainty} about backfills. */
  private static final class Totals {
    long count;
    long ids;
    final long[] measure = new long[2];
    final long[] generations = new long[2];

    void add(Totals other) {
      count += other.count;
      ids += other.ids;
      Arrays.setAll(measure, i -> measure[i] + other.measure[i]);
      Arrays.setAll(generations, i -> generations[i] + other.generations[i]);
    }

    void add(Bulk.Hour hour) {
      count += hour.count();
      ids += hour.ids();
      Arrays.setAll(measure, i -> measure[i] + hour.measure());
    }

    boolean allows(Fingerprint row) {
      return row.count() == count
          && row.ids() == ids
          && between(row.measure(), measure)
          && between(row.generations(), generations);
    }

    Flaw flawOf(Fingerprint row) {
      if (row.count() > count) {
        return Flaw.DOUBLED;
      }
      return row.count() == count && row.ids() == ids ? Flaw.MIXED : Flaw.LOST;
    }

    private static boolean between(long value, long[] ends) {
      return Math.min(ends[0], ends[1]) <= value && value <= Math.max(ends[0], ends[1]);
    }

    @Override
    public String toString() {
      return "count=%d, ids=%d, measure=%s, generations=%s"
          .formatted(count, ids, Arrays.toString(measure), Arrays.toString(generations));
    }
  }

  private static final Certainty[] CERTAINTIES = Certainty.values();

  private final Ledger ledger;
  private final Events events;
  private final Bulk bulk;
  private final Interval span;
  private final IntUnaryOperator flags;
  private final List<List<Backfill>> backfillsOfHour;

  TotalsCheck(Ledger ledger, Bulk bulk) {
    this.bulk = bulk;
    this.ledger = ledger;
    this.events = ledger.events();
    this.span = events.span(events.layout().dueAt(ledger.sent()));
    this.flags = events.codes(events.workload().columns().flag());
    List<Backfill> all = ledger.backfills();
    this.backfillsOfHour =
        IntStream.range(0, slot(span.end()))
            .mapToObj(i -> all.stream().filter(b -> b.hours().contains(hour(i))).toList())
            .toList();
  }

  /** Checks the answer to {@code Sql.totals}. */
  void run(Receipt receipt, byte[] body) {
    Findings findings = ledger.findings();
    try {
      Totals[] expected = expected();
      expected[slot(events.layout().currentHour())].count += ledger.filler().rows();
      for (Fingerprint row : Fingerprint.parse(body)) {
        Totals totals = span.contains(row.hour()) ? expected[slot(row.hour())] : new Totals();
        if (!totals.allows(row) || row.count() == 0) {
          throw new WrongAnswer(
              totals.flawOf(row),
              Instant.ofEpochMilli(row.hour()) + " has " + row + ", not " + totals);
        }
        totals.count = 0;
      }
      for (int slot = 0; slot < expected.length; slot++) {
        if (expected[slot].count > 0) {
          throw new WrongAnswer(Flaw.LOST, Instant.ofEpochMilli(hour(slot)) + " is missing");
        }
      }
    } catch (WrongAnswer e) {
      findings.wrong(receipt, e.flaw(), () -> "final totals: " + e.getMessage());
    }
  }

  private Totals[] expected() {
    Layout layout = events.layout();
    Totals[] all =
        ofEvents(IntStream.range(layout.repeats() ? layout.thinRows() : 0, layout.historyRows()));
    add(all, ofEvents(IntStream.range(bulk.limit(), ledger.sent())));
    add(
        all,
        ofEvents(
            bulk.pieces().stream()
                .flatMapToInt(piece -> piece.loose().stream().map(bit -> piece.from() + bit))));
    bulk.pieces().stream()
        .flatMap(piece -> piece.hours().stream())
        .forEach(hour -> all[slot(hour.start())].add(hour));
    if (!layout.repeats()) {
      return all;
    }
    int first = slot(layout.historyStart());
    Totals repeated = ofEvents(IntStream.range(0, layout.thinRows()))[first];
    Arrays.stream(all, first, first + layout.historyHours()).forEach(hour -> hour.add(repeated));
    for (Totals hour : all) {
      hour.ids = 0;
      Arrays.fill(hour.generations, 0);
    }
    return all;
  }

  private Totals[] ofEvents(IntStream indexes) {
    return indexes
        .parallel()
        .collect(
            () ->
                IntStream.range(0, slot(span.end()))
                    .mapToObj(_ -> new Totals())
                    .toArray(Totals[]::new),
            this::count,
            TotalsCheck::add);
  }

  private static void add(Totals[] all, Totals[] more) {
    IntStream.range(0, all.length).forEach(i -> all[i].add(more[i]));
  }

  private void count(Totals[] all, int index) {
    int slot = slot(events.time(index));
    Totals totals = all[slot];
    totals.count++;
    totals.ids += events.id(index);
    int measure = events.measure(index);
    for (Certainty certainty : CERTAINTIES) {
      int generation = generation(index, backfillsOfHour.get(slot), certainty);
      totals.generations[certainty.ordinal()] += generation;
      boolean zeroed = generation > 0 && flags.applyAsInt(index) == 1;
      totals.measure[certainty.ordinal()] += zeroed ? 0 : measure;
    }
  }

  /** The last backfill of an hour read all that the earlier ones did, so it alone decides. */
  private int generation(int index, List<Backfill> backfills, Certainty certainty) {
    if (backfills.isEmpty() || index >= backfills.getLast().cut(events.lane(index), certainty)) {
      return 0;
    }
    return backfills.getLast().generation();
  }

  private int slot(long time) {
    return (int) ((time - span.start()) / Layout.HOUR);
  }

  private long hour(int slot) {
    return span.start() + slot * Layout.HOUR;
  }
}

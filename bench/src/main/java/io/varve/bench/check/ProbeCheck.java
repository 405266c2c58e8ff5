package io.varve.bench.check;

import static io.varve.bench.check.Backfill.Certainty.PERHAPS;
import static io.varve.bench.check.Backfill.Certainty.SURELY;

import io.varve.bench.check.Backfill.Certainty;
import io.varve.bench.check.Ledger.Probed;
import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Layout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks probe answers exactly, live rows included. Within an hour an answer must hold a prefix of
 * each lane, so its row count says which rows it holds. The sums of their ids, measures and
 * generations then have one right value each, which a row doubled, lost, out of turn or in the
 * wrong version changes.
 */
final class ProbeCheck {
  private record Fault(Flaw flaw, String why) {}

  private record Place(long hour, int lane) {}

  /** The probes of one key, hour and lane in the order of sending, with running sums. */
  private static final class Strand {
    final IntArrayList indexes = new IntArrayList();
    final LongArrayList ids = LongArrayList.of(0);
    final LongArrayList measures = LongArrayList.of(0);

    int countBelow(int index) {
      int found = Arrays.binarySearch(indexes.elements(), 0, indexes.size(), index);
      return found >= 0 ? found : -found - 1;
    }
  }

  /** What the backfills that an answer shows have made of a prefix of a strand. */
  private record Version(long measure, long generations) {}

  private final Ledger ledger;
  private final Events events;
  private final Floors floors;
  private final Map<Integer, Map<Place, Strand>> strandsByKey = new HashMap<>();
  private List<Backfill> backfills = List.of();
  private int liveProbes;

  ProbeCheck(Ledger ledger, Floors floors) {
    this.ledger = ledger;
    this.events = ledger.events();
    this.floors = floors;
    Layout layout = events.layout();
    for (int hour = 0; hour < layout.historyHours(); hour++) {
      for (int row = 0; row < Dimension.PROBE_KEYS; row++) {
        if (layout.repeats()) {
          add(row, hour);
        } else {
          add(hour * layout.rowsPerHour() + row, 0);
        }
      }
    }
  }

  /** Checks these answers, and leaves the delays that they show in the ledger. */
  void run(List<Probed> answers) {
    backfills = ledger.backfills();
    for (int sent = ledger.sent(); events.probeIndex(liveProbes) < sent; liveProbes++) {
      add((int) events.probeIndex(liveProbes), 0);
    }
    answers.parallelStream().forEach(this::check);
  }

  private void observe(Receipt receipt, Strand strand, long visible, Visibility visibility) {
    for (int row = strand.countBelow(receipt.rowsSent()) - 1; row >= 0; row--) {
      long acknowledged = ledger.acknowledgedAt(strand.indexes.getInt(row));
      if (row < visible && acknowledged < receipt.done() - Visibility.HORIZON) {
        return;
      }
      visibility.observe(receipt, acknowledged, row < visible);
    }
  }

  private void check(Probed probed) {
    Map<Place, Strand> strands = strands(probed);
    Map<Place, Fingerprint> found = new HashMap<>();
    for (Fingerprint row : probed.rows()) {
      Place place = new Place(row.hour(), row.lane());
      boolean expected = strands.containsKey(place) && probed.hours().contains(row.hour());
      if (found.put(place, row) != null || !expected) {
        report(probed, row, new Fault(Flaw.DOUBLED, "the group is repeated, or was never sent"));
      }
    }
    Receipt receipt = probed.receipt();
    int fresh = floors.fresh(receipt);
    int firm = floors.firm(receipt);
    Visibility visibility = new Visibility();
    strands.forEach((place, strand) -> {
      if (probed.hours().contains(place.hour())) {
        Fingerprint row =
            found.getOrDefault(place, new Fingerprint(place.hour(), place.lane(), 0, 0, 0, 0));
        Fault why = fault(receipt, strand, row, firm);
        if (why != null) {
          report(probed, row, why);
        } else if (row.count() < strand.countBelow(fresh)) {
          ledger.findings().late(receipt);
        }
        if (isLive(place)) {
          observe(receipt, strand, row.count(), visibility);
        }
      }
    });
    ledger.sightings().add(visibility.asSighting(receipt.due()));
  }

  private @Nullable Fault fault(Receipt receipt, Strand strand, Fingerprint row, int firm) {
    if (row.count() > strand.countBelow(receipt.rowsSent())) {
      return new Fault(
          Flaw.DOUBLED,
          "rows are doubled: only " + strand.countBelow(receipt.rowsSent()) + " were sent");
    } else if (row.count() < strand.countBelow(firm)) {
      return new Fault(Flaw.MISSING, "rows are lost: " + strand.countBelow(firm) + " were due");
    }
    int count = (int) row.count();
    if (row.ids() != strand.ids.getLong(count)) {
      // A partial answer need not hold a prefix, so nothing says which rows these are.
      return receipt.partial()
          ? null
          : new Fault(
              Flaw.OUT_OF_ORDER,
              "not a prefix of its lane, whose ids add up to " + strand.ids.getLong(count));
    }
    Version oldest = version(receipt, strand, row, SURELY);
    Version newest = version(receipt, strand, row, PERHAPS);
    boolean between =
        newest.measure() <= row.measure()
            && row.measure() <= oldest.measure()
            && oldest.generations() <= row.generations()
            && row.generations() <= newest.generations();
    return between
        ? null
        : new Fault(Flaw.MIXED, "wrong or mixed version: expected " + oldest + " to " + newest);
  }

  private Version version(Receipt receipt, Strand strand, Fingerprint row, Certainty certainty) {
    int count = (int) row.count();
    int lane = row.lane() % events.layout().lanes();
    for (Backfill backfill : backfills.reversed()) {
      if (backfill.hours().contains(row.hour()) && backfill.shownBy(receipt, certainty)) {
        int rewritten = Math.min(count, strand.countBelow(backfill.cut(lane, certainty)));
        return new Version(
            strand.measures.getLong(count) - strand.measures.getLong(rewritten),
            (long) rewritten * backfill.generation());
      }
    }
    return new Version(strand.measures.getLong(count), 0);
  }

  private boolean isLive(Place place) {
    return place.lane() < events.layout().lanes();
  }

  private Map<Place, Strand> strands(Probed probed) {
    return strandsByKey.getOrDefault(probed.key(), Map.of());
  }

  private void add(int index, int hoursLater) {
    Place place =
        new Place(
            Grain.HOUR.floor(events.time(index)) + hoursLater * Layout.HOUR, events.source(index));
    Strand strand =
        strandsByKey
            .computeIfAbsent(events.key(index), _ -> new HashMap<>())
            .computeIfAbsent(place, _ -> new Strand());
    strand.indexes.add(index);
    strand.ids.add(strand.ids.topLong() + events.id(index) + hoursLater);
    strand.measures.add(strand.measures.topLong() + events.measure(index));
  }

  private void report(Probed probed, Fingerprint row, Fault fault) {
    String key = events.workload().key().sqlLiteral(probed.key());
    Instant hour = Instant.ofEpochMilli(row.hour());
    ledger
        .findings()
        .wrong(
            probed.receipt(),
            fault.flaw(),
            () -> "probe key " + key + " in " + hour + ": " + fault.why() + ": " + row);
  }
}

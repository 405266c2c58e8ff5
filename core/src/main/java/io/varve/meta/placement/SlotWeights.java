package io.varve.meta.placement;

import io.varve.cluster.api.SlotLoad;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.Width;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What each slot costs a store that holds all of it: its share of the stored bytes, of the fresh
 * rows and of the scans, added up. Each of the three counts fully only when there is enough of it
 * to matter, so the noise of an idle cluster moves nothing.
 */
final class SlotWeights {
  /** Fresh rows and scans are averaged over about this long. */
  static final Duration MEMORY = Duration.ofSeconds(30);

  private static final double BYTES_THAT_MATTER = 1 << 30;
  private static final double ROWS_THAT_MATTER = 20_000;
  private static final double SCAN_CORES_THAT_MATTER = 0.25;

  /** The weight of what all slots cost alike, beside at most 1 for each measure. */
  private static final double EVEN = 0.05;

  private final int wantedCopies;
  private Map<Long, TableLoad> tables = Map.of();

  SlotWeights(int wantedCopies) {
    this.wantedCopies = wantedCopies;
  }

  /** Brings the tables and their stored bytes up to date. */
  void follow(Timeline timeline) {
    Map<Long, TableLoad> next = new TreeMap<>();
    for (TableView table : timeline.tables()) {
      TableLoad load =
          Objects.requireNonNullElseGet(tables.get(table.id()), () -> new TableLoad(table));
      load.follow(table);
      next.put(table.id(), load);
    }
    tables = next;
  }

  Collection<TableLoad> tables() {
    return tables.values();
  }

  /** Takes the reports of the stores that answered, which cover the given time. */
  void add(Collection<SlotLoad> reports, Duration elapsed) {
    tables.values().forEach(load -> load.pass(elapsed));
    double[] copies = new double[Slots.COUNT];
    for (SlotLoad report : reports) {
      Shards held = report.loaded().shards();
      Arrays.setAll(
          copies,
          slot -> copies[slot] + (double) Integer.bitCount(held.stripesOf(slot)) / Shards.STRIPES);
    }
    reports.forEach(report -> report.work().forEach(work -> add(work, copies)));
  }

  /** Every copy takes all the rows, but copies share the scans. */
  private void add(SlotLoad.Work work, double[] copies) {
    TableLoad load = tables.get(work.table());
    if (load == null) {
      return;
    }
    load.room = work.room();
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      load.add(
          slot,
          (double) work.freshRows()[slot]
              / Math.max(1, copies[anchorOf(load.table().width(), slot)]),
          (double) work.scanNanos()[slot] / wantedCopies);
    }
  }

  private static int anchorOf(Width width, int slot) {
    return Long.numberOfTrailingZeros(width.anchorsOf(Slots.only(slot)));
  }

  /** Whether enough is known to move shards for the sake of balance alone. */
  boolean significant() {
    return Arrays.stream(weights()).sum() >= EVEN + 0.5;
  }

  double[] weights() {
    return weights(TableView::width, load -> load.steady, load -> load.storedBytes);
  }

  /** What they will soon be at other widths, if the load of the last seconds goes on. */
  double[] weightsAt(Function<TableView, Width> widths) {
    return weights(widths, load -> load.recent, TableLoad::bytesSoon);
  }

  private double[] weights(
      Function<TableView, Width> widths,
      Function<TableLoad, TableLoad.Rates> rates,
      Function<TableLoad, double[]> bytes) {
    double[] weights = new double[Slots.COUNT];
    Arrays.fill(weights, EVEN / Slots.COUNT);
    addShares(widths, bytes, BYTES_THAT_MATTER, weights);
    addShares(widths, load -> rates.apply(load).freshRows, ROWS_THAT_MATTER, weights);
    addShares(widths, load -> rates.apply(load).scanCores, SCAN_CORES_THAT_MATTER, weights);
    return weights;
  }

  /** A group of a table's slots weighs on its anchor. */
  private void addShares(
      Function<TableView, Width> widths,
      Function<TableLoad, double[]> bySlot,
      double matters,
      double[] weights) {
    double[] measure = new double[Slots.COUNT];
    for (TableLoad load : tables.values()) {
      Width width = widths.apply(load.table());
      double[] own = bySlot.apply(load);
      for (int slot = 0; slot < Slots.COUNT; slot++) {
        measure[anchorOf(width, slot)] += own[slot];
      }
    }
    double total = Math.max(matters, Arrays.stream(measure).sum());
    Arrays.setAll(weights, slot -> weights[slot] + measure[slot] / total);
  }
}

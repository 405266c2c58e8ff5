package io.varve.meta.placement;

import io.varve.cluster.api.SlotLoad;
import io.varve.schema.Slots;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** What one table holds, and what it costs one copy of each slot. */
final class TableLoad {
  /** A row a second, of about 20 bytes, for five minutes. */
  private static final double BYTES_SOON_FOR_A_RATE = 20 * 300;

  /** Amounts a second for each slot, averaged over about some time. */
  static final class Rates {
    final double[] freshRows = new double[Slots.COUNT];
    final double[] scanCores = new double[Slots.COUNT];
    private final double memorySeconds;
    private double latestWeight;

    Rates(Duration memory) {
      memorySeconds = (double) memory.toSeconds();
    }

    private void pass(Duration elapsed) {
      double seconds = (double) elapsed.toMillis() / 1e3;
      double kept = Math.exp(-seconds / memorySeconds);
      latestWeight = (1 - kept) / seconds;
      for (int slot = 0; slot < Slots.COUNT; slot++) {
        freshRows[slot] *= kept;
        scanCores[slot] *= kept;
      }
    }

    private void add(int slot, double rows, double scanNanos) {
      freshRows[slot] += rows * latestWeight;
      scanCores[slot] += scanNanos / 1e9 * latestWeight;
    }
  }

  /** For evening out stores, which can wait. */
  final Rates steady = new Rates(SlotWeights.MEMORY);

  /** For giving the table more stores, which cannot. */
  final Rates recent = new Rates(Duration.ofSeconds(3));

  /** The same for scans, since one long query is no reason to. */
  final Rates sustained = new Rates(Duration.ofSeconds(10));

  /** That of the store that last reported on it. */
  SlotLoad.Room room = SlotLoad.Room.UNKNOWN;

  /** Each segment's bytes are shared equally among its slots. */
  final double[] storedBytes = new double[Slots.COUNT];

  private TableView table;

  TableLoad(TableView table) {
    this.table = table.withBuckets(List.of());
  }

  TableView table() {
    return table;
  }

  double bytes() {
    return Arrays.stream(storedBytes).sum();
  }

  /** What each slot will have stored in a few minutes. */
  double[] bytesSoon() {
    double[] bytes = new double[Slots.COUNT];
    Arrays.setAll(
        bytes, slot -> storedBytes[slot] + recent.freshRows[slot] * BYTES_SOON_FOR_A_RATE);
    return bytes;
  }

  void pass(Duration elapsed) {
    steady.pass(elapsed);
    recent.pass(elapsed);
    sustained.pass(elapsed);
  }

  void add(int slot, double rows, double scanNanos) {
    steady.add(slot, rows, scanNanos);
    recent.add(slot, rows, scanNanos);
    sustained.add(slot, rows, scanNanos);
  }

  /** Takes a later view, at a cost that follows the entries that changed. */
  void follow(TableView later) {
    later.forEachChangedBucket(
        table,
        (before, after) ->
            Bucket.compare(before, after, lost -> count(lost, -1), gained -> count(gained, 1)));
    table = later;
  }

  private void count(Entry entry, int sign) {
    long slots = entry.data() == null ? 0 : entry.stored().summary().slots();
    for (long left = slots; left != 0; left &= left - 1) {
      storedBytes[Long.numberOfTrailingZeros(left)] +=
          (double) sign * entry.stored().file().length() / Long.bitCount(slots);
    }
  }
}

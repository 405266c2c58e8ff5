package io.varve.store.replica;

import io.varve.cluster.api.LiveChunk;
import io.varve.schema.Slots;
import io.varve.store.env.SlotMeter;
import java.util.concurrent.atomic.LongAdder;

/** Counts the fresh rows that a store takes in, on any thread. */
final class Intake {
  /** Placement needs only each slot's share, which so many rows of a chunk show over time. */
  private static final int SAMPLED_ROWS = 16;

  private final SlotMeter meter;
  private final LongAdder bytes;
  private final long table;
  private volatile boolean serving;

  Intake(SlotMeter meter) {
    this(meter, new LongAdder(), 0);
  }

  private Intake(SlotMeter meter, LongAdder bytes, long table) {
    this.meter = meter;
    this.bytes = bytes;
    this.table = table;
  }

  /** The one that a table's replicas count with. */
  Intake of(long tableId) {
    return new Intake(meter, bytes, tableId);
  }

  /** Until then its rows are no load of the table's, since the copies that serve count them. */
  void beginToServe() {
    serving = true;
  }

  boolean scannedLately() {
    return meter.scannedLately(table);
  }

  long bytes() {
    return bytes.sum();
  }

  void countBytes(long received) {
    bytes.add(received);
  }

  /** Without a key, origins fall evenly into the slots, so any will do. */
  void count(LiveChunk chunk, int keyColumn) {
    bytes.add(chunk.wireBytes());
    int rows = chunk.rows().rows();
    int step = Math.max(1, rows / SAMPLED_ROWS);
    for (int row = 0; serving && row < rows; row += step) {
      int slot = keyColumn < 0 ? Slots.of(bytes.sum() + row) : chunk.rows().slot(keyColumn, row);
      meter.addFreshRows(table, slot, Math.min(step, rows - row));
    }
  }
}

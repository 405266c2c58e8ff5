package io.varve.store.replica;

import io.varve.cluster.api.LiveChunk;
import io.varve.store.env.SlotMeter;
import java.util.concurrent.atomic.LongAdder;

/** Counts the fresh rows that a store takes in, on any thread. */
final class Intake {
  /** Placement needs only each slot's share, which so many rows of a chunk show over time. */
  private static final int SAMPLED_ROWS = 16;

  private final SlotMeter meter;
  private final LongAdder bytes = new LongAdder();

  Intake(SlotMeter meter) {
    this.meter = meter;
  }

  long bytes() {
    return bytes.sum();
  }

  void countBytes(long received) {
    bytes.add(received);
  }

  /** Without a key, origins fall evenly into the slots, and there is nothing to learn. */
  void count(LiveChunk chunk, int keyColumn) {
    bytes.add(chunk.wireBytes());
    int rows = keyColumn < 0 ? 0 : chunk.rows().rows();
    int step = Math.max(1, rows / SAMPLED_ROWS);
    for (int row = 0; row < rows; row += step) {
      meter.addFreshRows(chunk.rows().slot(keyColumn, row), Math.min(step, rows - row));
    }
  }
}

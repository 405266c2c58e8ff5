package io.varve.store.env;

import io.varve.cluster.api.SlotLoad;
import io.varve.schema.ShardRanges;
import io.varve.schema.Slots;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts a store's work by slot, on any thread. */
public final class SlotMeter {
  private final LongAdder[] freshRows = counters();
  private final LongAdder[] scanNanos = counters();

  public void addFreshRows(int slot, long rows) {
    freshRows[slot].add(rows);
  }

  /** Shares a scan's time equally among its slots. */
  public void addScan(long slots, long nanos) {
    for (long left = slots; left != 0; left &= left - 1) {
      scanNanos[Long.numberOfTrailingZeros(left)].add(nanos / Long.bitCount(slots));
    }
  }

  /** Gives the counts, and starts them afresh. */
  public SlotLoad take(ShardRanges loaded) {
    return new SlotLoad(loaded, take(freshRows), take(scanNanos));
  }

  private static long[] take(LongAdder[] counters) {
    return Arrays.stream(counters).mapToLong(LongAdder::sumThenReset).toArray();
  }

  private static LongAdder[] counters() {
    return Stream.generate(LongAdder::new).limit(Slots.COUNT).toArray(LongAdder[]::new);
  }
}

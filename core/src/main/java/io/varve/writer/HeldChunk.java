package io.varve.writer;

import io.varve.cluster.LiveChunk;
import io.varve.schema.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A published chunk, from which each store takes the rows of its own slots. */
final class HeldChunk {
  private record SlotsOfRows(int keyColumn, byte[] slots) {}

  private final LiveChunk whole;
  private volatile @Nullable SlotsOfRows known;

  HeldChunk(long seq, long[] origins, BucketedRows rows) {
    int[] totals = new int[origins.length];
    Arrays.setAll(totals, rows::size);
    whole = new LiveChunk(seq, origins, rows.ends(), totals, rows.rows());
  }

  long seq() {
    return whole.seq();
  }

  LiveChunk select(int keyColumn, long wanted) {
    if (wanted == Slots.ALL) {
      return whole;
    }
    byte[] slots = slotsOfRows(keyColumn);
    int[] selected = new int[slots.length];
    int[] ends = new int[whole.ends().length];
    int count = 0;
    for (int run = 0; run < ends.length; run++) {
      for (int row = whole.start(run); row < whole.ends()[run]; row++) {
        selected[count] = row;
        count += Slots.contains(wanted, slots[row]) ? 1 : 0;
      }
      ends[run] = count;
    }
    return new LiveChunk(
        seq(),
        whole.origins(),
        ends,
        whole.totals(),
        whole.rows().take(Arrays.copyOf(selected, count)));
  }

  private byte[] slotsOfRows(int keyColumn) {
    SlotsOfRows cached = known;
    if (cached == null || cached.keyColumn() != keyColumn) {
      cached =
          new SlotsOfRows(
              keyColumn, keyColumn < 0 ? slotsOfOrigins() : whole.rows().slots(keyColumn));
      known = cached;
    }
    return cached.slots();
  }

  private byte[] slotsOfOrigins() {
    byte[] slots = new byte[whole.rows().rows()];
    for (int run = 0; run < whole.ends().length; run++) {
      Arrays.fill(
          slots, whole.start(run), whole.ends()[run], (byte) Slots.of(whole.origins()[run]));
    }
    return slots;
  }
}

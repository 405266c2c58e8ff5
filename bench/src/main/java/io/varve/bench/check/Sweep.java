package io.varve.bench.check;

/**
 * Counts and sums over any range of places in a {@link SeriesTable}, of the events below a mark
 * that only moves forward. Two Fenwick trees make both a step and a range cost a logarithm.
 */
final class Sweep {
  private final Shard shard;
  private final int[] places;
  private final long[] zeroings;
  private final int[] counts;
  private final long[] sums;
  private int nextRow;
  private int nextZeroing;

  /** Starts at {@code mark}, in linear time: most rows are history, and lie below any mark. */
  Sweep(Shard shard, SeriesTable table, Edge edge, int mark) {
    this.shard = shard;
    this.places = table.places;
    this.zeroings = shard.zeroings(edge);
    counts = new int[table.rows() + 1];
    sums = new long[table.rows() + 1];
    for (; nextRow < places.length && shard.indexes[nextRow] < mark; nextRow++) {
      if (places[nextRow] >= 0) {
        counts[places[nextRow] + 1] = 1;
        sums[places[nextRow] + 1] = shard.measures[nextRow];
      }
    }
    for (int node = 1; node < counts.length; node++) {
      int parent = node + Integer.lowestOneBit(node);
      if (parent < counts.length) {
        counts[parent] += counts[node];
        sums[parent] += sums[node];
      }
    }
  }

  void advanceTo(int mark) {
    for (; nextRow < places.length && shard.indexes[nextRow] < mark; nextRow++) {
      add(places[nextRow], 1, shard.measures[nextRow]);
    }
    for (; nextZeroing < zeroings.length && zeroings[nextZeroing] >>> 32 <= mark; nextZeroing++) {
      int row = (int) zeroings[nextZeroing];
      add(places[row], 0, -shard.measures[row]);
    }
  }

  long count(int from, int to) {
    long total = 0;
    for (int high = to, low = from; high != low; ) {
      if (high > low) {
        total += counts[high];
        high &= high - 1;
      } else {
        total -= counts[low];
        low &= low - 1;
      }
    }
    return total;
  }

  long sum(int from, int to) {
    long total = 0;
    for (int high = to, low = from; high != low; ) {
      if (high > low) {
        total += sums[high];
        high &= high - 1;
      } else {
        total -= sums[low];
        low &= low - 1;
      }
    }
    return total;
  }

  private void add(int place, int count, long sum) {
    for (int node = place + 1; place >= 0 && node < counts.length; node += node & -node) {
      counts[node] += count;
      sums[node] += sum;
    }
  }
}

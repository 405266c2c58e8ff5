package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Doubles;
import java.util.Arrays;

/** MIN or MAX of any type but strings. It keeps the least rank, and MAX inverts the ranks. */
final class NumberExtreme implements Accumulator {
  private final boolean doubles;
  private final long invert;
  private long[] ranks = {};
  private boolean[] seen = {};

  NumberExtreme(boolean doubles, boolean max) {
    this.doubles = doubles;
    this.invert = max ? -1 : 0;
  }

  @Override
  public void grow(int capacity) {
    int before = ranks.length;
    ranks = Arrays.copyOf(ranks, capacity);
    Arrays.fill(ranks, before, capacity, Long.MAX_VALUE);
    seen = Arrays.copyOf(seen, capacity);
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    long[] values = operands.values();
    if (groups.runs() == 1 && operands.skip() == null && !doubles) {
      long least = Long.MAX_VALUE;
      for (int row = 0; row < groups.rows(); row++) {
        least = Math.min(least, values[row] ^ invert);
      }
      offer(groups.groupOfRun()[0], least);
      return;
    }
    int[] groupOfRow = groups.groupOfRow();
    for (int row = 0; row < groups.rows(); row++) {
      if (operands.takes(row)) {
        offer(groupOfRow[row], (doubles ? Doubles.toOrdered(values[row]) : values[row]) ^ invert);
      }
    }
  }

  private void offer(int group, long rank) {
    if (rank <= ranks[group]) {
      ranks[group] = rank;
      seen[group] = true;
    }
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    for (int group : groups) {
      out.writeBoolean(seen[group]).writeLongLE(ranks[group]);
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    for (int group : renumbering.groups()) {
      boolean present = in.readBoolean();
      long rank = in.readLongLE();
      if (present) {
        offer(group, rank);
      }
    }
  }

  @Override
  public void results(int from, int count, Cells out) {
    for (int i = 0; i < count; i++) {
      long ordered = ranks[from + i] ^ invert;
      out.values[i] = doubles ? Doubles.fromOrdered(ordered) : ordered;
    }
    out.nullUnless(seen, from, count);
  }

  @Override
  public long bytes() {
    return (long) ranks.length * (Long.BYTES + 1);
  }
}

package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import java.util.Arrays;

/** SUM of doubles. Its rounding depends on the order of rows. */
final class DoubleSum implements Sum {
  private double[] sums = {};
  private boolean[] seen = {};

  @Override
  public void grow(int capacity) {
    sums = Arrays.copyOf(sums, capacity);
    seen = Arrays.copyOf(seen, capacity);
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    int[] groupOfRow = groups.groupOfRow();
    long[] values = operands.values();
    long[] factors = operands.factors();
    for (int row = 0; row < groups.rows(); row++) {
      if (operands.takes(row)) {
        double value = Double.longBitsToDouble(values[row]);
        sums[groupOfRow[row]] += factors == null ? value : value * (double) factors[row];
        seen[groupOfRow[row]] = true;
      }
    }
  }

  @Override
  public double asDouble(int group) {
    return sums[group];
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    for (int group : groups) {
      out.writeBoolean(seen[group]).writeDoubleLE(sums[group]);
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    for (int group : renumbering.groups()) {
      seen[group] |= in.readBoolean();
      sums[group] += in.readDoubleLE();
    }
  }

  @Override
  public void results(int from, int count, Cells out) {
    for (int i = 0; i < count; i++) {
      out.values[i] = Double.doubleToLongBits(sums[from + i]);
    }
    out.nullUnless(seen, from, count);
  }

  @Override
  public long bytes() {
    return (long) sums.length * (Double.BYTES + 1);
  }
}

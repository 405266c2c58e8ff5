package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;

/** AVG, which is a double. The sum of longs behind it is exact, and cannot overflow. */
record Average(Sum sum, Count count) implements Accumulator {
  @Override
  public void grow(int capacity) {
    sum.grow(capacity);
    count.grow(capacity);
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    sum.add(groups, operands);
    count.add(groups, operands);
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    sum.write(groups, out);
    count.write(groups, out);
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    sum.merge(in, renumbering);
    count.merge(in, renumbering);
  }

  @Override
  public void results(int from, int groups, Cells out) {
    boolean[] nulls = out.writableNulls(0);
    for (int i = 0; i < groups; i++) {
      long rows = count.of(from + i);
      nulls[i] = rows == 0;
      out.values[i] = Double.doubleToLongBits(sum.asDouble(from + i) / (double) rows);
    }
  }

  @Override
  public long bytes() {
    return sum.bytes() + count.bytes();
  }
}

package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.schema.ColumnType;
import java.util.Arrays;

/**
 * A variance, from each group's count, mean and squared distances from it. A sum of squares would
 * lose every digit for large values that lie close together.
 */
final class Variance implements Accumulator {
  private final boolean doubles;
  private final int lostDegrees;
  private long[] counts = {};
  private double[] means = {};
  private double[] squares = {};

  Variance(ColumnType type, boolean sample) {
    this.doubles = type == ColumnType.DOUBLE;
    this.lostDegrees = sample ? 1 : 0;
  }

  @Override
  public void grow(int capacity) {
    counts = Arrays.copyOf(counts, capacity);
    means = Arrays.copyOf(means, capacity);
    squares = Arrays.copyOf(squares, capacity);
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    int[] groupOfRow = groups.groupOfRow();
    for (int row = 0; row < groups.rows(); row++) {
      if (operands.takes(row)) {
        long bits = operands.values()[row];
        combine(groupOfRow[row], 1, doubles ? Double.longBitsToDouble(bits) : (double) bits, 0);
      }
    }
  }

  /** Chan, Golub and LeVeque's rule for uniting two samples. */
  private void combine(int group, long count, double mean, double square) {
    double share = (double) count / (double) (counts[group] + count);
    double distance = mean - means[group];
    squares[group] += square + distance * share * (double) counts[group] * distance;
    means[group] += distance * share;
    counts[group] += count;
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    for (int group : groups) {
      out.writeLongLE(counts[group]).writeDoubleLE(means[group]).writeDoubleLE(squares[group]);
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    for (int group : renumbering.groups()) {
      long count = in.readLongLE();
      double mean = in.readDoubleLE();
      double square = in.readDoubleLE();
      if (count > 0) {
        combine(group, count, mean, square);
      }
    }
  }

  @Override
  public void results(int from, int count, Cells out) {
    boolean[] nulls = out.writableNulls(0);
    for (int i = 0; i < count; i++) {
      long degrees = counts[from + i] - lostDegrees;
      nulls[i] = degrees <= 0;
      out.values[i] = Double.doubleToLongBits(squares[from + i] / (double) degrees);
    }
  }

  @Override
  public long bytes() {
    return 3L * Long.BYTES * counts.length;
  }
}

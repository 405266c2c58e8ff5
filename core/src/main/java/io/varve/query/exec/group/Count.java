package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** COUNT. */
final class Count implements Accumulator {
  private long[] counts = {};

  @Override
  public void grow(int capacity) {
    counts = Arrays.copyOf(counts, capacity);
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    long[] weights = operands.counts();
    if (operands.skip() == null && addRuns(groups, weights)) {
      return;
    }
    int[] groupOfRow = groups.groupOfRow();
    for (int row = 0; row < groups.rows(); row++) {
      if (operands.takes(row)) {
        counts[groupOfRow[row]] += weights == null ? 1 : weights[row];
      }
    }
  }

  private boolean addRuns(GroupsOfRows groups, long @Nullable [] weights) {
    int[] groupOfRun = groups.groupOfRun();
    if (weights == null) {
      int[] starts = groups.starts();
      for (int run = 0; run < groups.runs(); run++) {
        counts[groupOfRun[run]] += starts[run + 1] - starts[run];
      }
      return groups.runs() > 0;
    }
    long[] sums = groups.sumsOfRuns(weights);
    for (int run = 0; sums != null && run < groups.runs(); run++) {
      counts[groupOfRun[run]] += sums[run];
    }
    return sums != null;
  }

  long of(int group) {
    return counts[group];
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    PackedLongs.write(counts, groups, out);
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    int[] groups = renumbering.groups();
    long[] theirs = PackedLongs.read(in, groups.length);
    for (int i = 0; i < groups.length; i++) {
      counts[groups[i]] += theirs[i];
    }
  }

  @Override
  public void results(int from, int count, Cells out) {
    System.arraycopy(counts, from, out.values, 0, count);
  }

  @Override
  public long bytes() {
    return (long) counts.length * Long.BYTES;
  }
}

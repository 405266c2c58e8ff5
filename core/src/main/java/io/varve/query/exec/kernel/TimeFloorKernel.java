package io.varve.query.exec.kernel;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.query.plan.TimeBuckets;
import org.jspecify.annotations.Nullable;

/** Floors times. Neighbouring rows mostly share a period, so it remembers the last one. */
final class TimeFloorKernel implements Kernel {
  private final Kernel time;
  private final TimeBuckets buckets;
  private final Cells out;
  private long lastStart;
  private long lastEnd;

  TimeFloorKernel(Kernel time, TimeBuckets buckets, Cells out) {
    this.time = time;
    this.buckets = buckets;
    this.out = out;
  }

  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Cells in = time.evaluate(rows, skip);
    out.nullWhere(in.nulls, skip, rows);
    boolean[] dead = out.nulls;
    long[] times = in.values;
    long[] floors = out.values;
    long start = lastStart;
    long end = lastEnd;
    for (int row = 0; row < rows; row++) {
      long millis = times[row];
      if ((millis < start || millis >= end) && (dead == null || !dead[row])) {
        moveTo(millis);
        start = lastStart;
        end = lastEnd;
      }
      floors[row] = start;
    }
    return out;
  }

  private void moveTo(long millis) {
    try {
      Interval bucket = buckets.bucketOf(millis);
      lastStart = bucket.start();
      lastEnd = bucket.end();
    } catch (ArithmeticException e) {
      throw new VarveException(
          ErrorCode.ARITHMETIC, "Timestamp " + millis + " is too far from 1970 to floor", e);
    }
  }
}

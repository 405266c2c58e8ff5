package io.varve.query.exec.kernel;

import io.varve.base.ErrorCode;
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
  private long lastFloor;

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
    long floor = lastFloor;
    for (int row = 0; row < rows; row++) {
      long millis = times[row];
      if ((millis < start || millis >= end) && (dead == null || !dead[row])) {
        moveTo(millis);
        start = lastStart;
        end = lastEnd;
        floor = lastFloor;
      }
      floors[row] = floor;
    }
    return out;
  }

  private void moveTo(long millis) {
    try {
      TimeBuckets.Run run = buckets.runOf(millis);
      lastStart = run.start();
      lastEnd = run.end();
      lastFloor = run.floor();
    } catch (ArithmeticException e) {
      throw new VarveException(
          ErrorCode.ARITHMETIC, "Timestamp " + millis + " is too far from 1970 to floor", e);
    }
  }
}

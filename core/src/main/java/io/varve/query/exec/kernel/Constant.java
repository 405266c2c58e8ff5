package io.varve.query.exec.kernel;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The same value in every row. Its vector is filled only as far as it is read. */
final class Constant implements Kernel {
  private final boolean missing;
  private final long value;
  private final Scratch scratch;
  private @Nullable Cells out;
  private int filled;

  Constant(boolean missing, long value, Scratch scratch) {
    this.missing = missing;
    this.value = value;
    this.scratch = scratch;
  }

  boolean missing() {
    return missing;
  }

  long value() {
    return value;
  }

  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    if (out == null) {
      out = scratch.cells();
    }
    if (filled < rows) {
      Arrays.fill(out.values, filled, rows, value);
      if (missing) {
        Arrays.fill(out.writableNulls(filled), filled, rows, true);
      }
      filled = rows;
    }
    return out;
  }
}

package io.varve.query.exec.kernel;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Flags for the rows of a batch, where a null array flags none. */
final class Masks {
  private Masks() {}

  static void copy(boolean @Nullable [] from, boolean[] to, int rows) {
    if (from == null) {
      Arrays.fill(to, 0, rows, false);
    } else {
      System.arraycopy(from, 0, to, 0, rows);
    }
  }
}

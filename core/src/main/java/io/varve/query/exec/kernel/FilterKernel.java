package io.varve.query.exec.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The terms of a filter, in order. Unlike in AND, a null drops a row at once. So no term runs on a
 * row that an earlier one excludes, which keeps other tenants' values out of error messages.
 */
record FilterKernel(List<Kernel> terms, Cells out, boolean[] dropped) implements Kernel {
  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Masks.copy(skip, dropped, rows);
    for (Kernel term : terms) {
      term.evaluate(rows, dropped).flagUntrue(dropped, rows, dropped);
    }
    out.nulls = null;
    for (int row = 0; row < rows; row++) {
      out.values[row] = dropped[row] ? 0 : 1;
    }
    return out;
  }
}

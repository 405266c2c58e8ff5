package io.varve.query.exec.kernel;

import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A function of one long, which is called for neither null nor skipped rows. */
record MapKernel(Kernel operand, LongUnaryOperator function, Cells out) implements Kernel {
  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Cells in = operand.evaluate(rows, skip);
    out.nullWhere(in.nulls, skip, rows);
    boolean[] dead = out.nulls;
    for (int row = 0; row < rows; row++) {
      if (dead == null || !dead[row]) {
        out.values[row] = function.applyAsLong(in.values[row]);
      }
    }
    return out;
  }
}

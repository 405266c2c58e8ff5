package io.varve.query.exec.kernel;

import org.jspecify.annotations.Nullable;

record IsNullKernel(Kernel operand, Cells out) implements Kernel {
  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Cells in = operand.evaluate(rows, skip);
    for (int row = 0; row < rows; row++) {
      out.values[row] = in.isNull(row) ? 1 : 0;
    }
    return out;
  }
}

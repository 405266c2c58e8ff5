package io.varve.query.exec.kernel;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * AND or OR, in three-valued logic. A row that one term decides is skipped by the later terms.
 *
 * @param decisive the value that decides a row: 0 for AND, 1 for OR
 */
record LogicKernel(long decisive, List<Kernel> terms, Cells out, boolean[] decided)
    implements Kernel {

  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Masks.copy(skip, decided, rows);
    boolean[] unknown = out.writableNulls(0);
    Arrays.fill(unknown, 0, rows, false);
    for (Kernel term : terms) {
      Cells in = term.evaluate(rows, decided);
      for (int row = 0; row < rows; row++) {
        boolean missing = in.isNull(row);
        unknown[row] |= missing;
        decided[row] |= !missing && in.values[row] == decisive;
      }
    }
    for (int row = 0; row < rows; row++) {
      out.values[row] = decided[row] ? decisive : decisive ^ 1;
      unknown[row] &= !decided[row];
    }
    return out;
  }
}

package io.varve.query.exec.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** CASE and COALESCE: each row takes the first branch that accepts it, and skips the others. */
record ChoiceKernel(
    List<Branch> branches, Kernel otherwise, Cells out, boolean[] taken, boolean[] refused)
    implements Kernel {

  /** Without a condition, a branch accepts the rows for which its result is not null. */
  record Branch(@Nullable Kernel condition, Kernel result) {}

  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Masks.copy(skip, taken, rows);
    out.nulls = null;
    for (int i = 0; i < branches.size(); i++) {
      Branch branch = branches.get(i);
      Kernel condition = branch.condition();
      if (condition != null) {
        condition.evaluate(rows, taken).flagUntrue(taken, rows, refused);
        accept(branch.result().evaluate(rows, refused), refused, rows);
      } else {
        Cells result = branch.result().evaluate(rows, i == 0 ? skip : taken);
        if (i == 0 && result.nulls == null) {
          return result;
        }
        for (int row = 0; row < rows; row++) {
          refused[row] = taken[row] || result.isNull(row);
        }
        accept(result, refused, rows);
      }
    }
    accept(otherwise.evaluate(rows, taken), taken, rows);
    return out;
  }

  private void accept(Cells result, boolean[] except, int rows) {
    boolean[] nulls = result.nulls == null ? null : out.writableNulls(rows);
    for (int row = 0; row < rows; row++) {
      if (!except[row]) {
        out.values[row] = result.values[row];
        if (nulls != null) {
          nulls[row] = result.isNull(row);
        }
        taken[row] = true;
      }
    }
  }
}

package io.varve.query.exec.kernel;

import io.varve.query.plan.Expr.Compare.Op;
import org.jspecify.annotations.Nullable;

/** A comparison of longs. Other types are first turned into longs that compare as they do. */
record CompareKernel(Op op, Kernel left, Kernel right, Cells out) implements Kernel {
  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Cells a = left.evaluate(rows, skip);
    Cells b = right.evaluate(rows, skip);
    out.nullWhere(a.nulls, b.nulls, rows);
    switch (op) {
      case EQ -> equal(a.values, b.values, rows, 0);
      case NE -> equal(a.values, b.values, rows, 1);
      case LT -> less(a.values, b.values, rows, 0);
      case GE -> less(a.values, b.values, rows, 1);
      case GT -> less(b.values, a.values, rows, 0);
      case LE -> less(b.values, a.values, rows, 1);
    }
    return out;
  }

  // Both loops use arithmetic instead of a branch, which data could make unpredictable.

  private void equal(long[] a, long[] b, int rows, long negate) {
    long[] result = out.values;
    for (int row = 0; row < rows; row++) {
      long difference = a[row] ^ b[row];
      result[row] = (~(difference | -difference) >>> 63) ^ negate;
    }
  }

  private void less(long[] a, long[] b, int rows, long negate) {
    long[] result = out.values;
    for (int row = 0; row < rows; row++) {
      long difference = a[row] - b[row];
      long overflow = (a[row] ^ b[row]) & (difference ^ a[row]);
      result[row] = ((difference ^ overflow) >>> 63) ^ negate;
    }
  }
}

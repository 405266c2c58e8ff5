package io.varve.query.exec.kernel;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr.Arithmetic.Op;
import org.jspecify.annotations.Nullable;

/** The five operators, on longs (checked) or on doubles. */
record ArithmeticKernel(Op op, boolean doubles, Kernel left, Kernel right, Cells out)
    implements Kernel {

  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Cells a = left.evaluate(rows, skip);
    Cells b = right.evaluate(rows, skip);
    out.nullWhere(a.nulls, b.nulls, rows);
    if (doubles) {
      applyToDoubles(a.values, b.values, rows);
    } else {
      out.nullWhere(out.nulls, skip, rows);
      if (!addSafely(a.values, b.values, rows)) {
        applyToLongs(a.values, b.values, rows);
      }
    }
    return out;
  }

  /** Adds or subtracts with vector instructions. False if that is not the operator, or may wrap. */
  private boolean addSafely(long[] a, long[] b, int rows) {
    if (op != Op.ADD && op != Op.SUBTRACT) {
      return false;
    }
    long[] result = out.values;
    long negate = op == Op.SUBTRACT ? -1 : 0;
    long wrapped = 0;
    for (int row = 0; row < rows; row++) {
      long x = a[row];
      long y = b[row] ^ negate;
      long sum = x + y - negate;
      result[row] = sum;
      wrapped |= (x ^ sum) & (y ^ sum);
    }
    return wrapped >= 0;
  }

  private void applyToLongs(long[] a, long[] b, int rows) {
    long[] result = out.values;
    boolean[] dead = out.nulls;
    int row = 0;
    try {
      for (; row < rows; row++) {
        if (dead == null || !dead[row]) {
          result[row] = apply(a[row], b[row]);
        }
      }
    } catch (ArithmeticException e) {
      String cause = b[row] == 0 ? "Division by zero" : "BIGINT overflow";
      throw new VarveException(
          ErrorCode.ARITHMETIC, "%s in %s(%d, %d)".formatted(cause, op, a[row], b[row]), e);
    }
  }

  private long apply(long a, long b) {
    return switch (op) {
      case ADD -> Math.addExact(a, b);
      case SUBTRACT -> Math.subtractExact(a, b);
      case MULTIPLY -> Math.multiplyExact(a, b);
      case DIVIDE -> Math.divideExact(a, b);
      case MODULO -> a % b;
    };
  }

  private void applyToDoubles(long[] a, long[] b, int rows) {
    long[] result = out.values;
    for (int row = 0; row < rows; row++) {
      double x = Double.longBitsToDouble(a[row]);
      double y = Double.longBitsToDouble(b[row]);
      result[row] =
          Double.doubleToRawLongBits(
              switch (op) {
                case ADD -> x + y;
                case SUBTRACT -> x - y;
                case MULTIPLY -> x * y;
                case DIVIDE -> x / y;
                case MODULO -> x % y;
              });
    }
  }
}

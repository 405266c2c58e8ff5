package io.varve.query.exec.kernel;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatchBuilder;

/**
 * Computes an expression for a row that is still being built, so that an error is that row's alone.
 */
public final class RowEvaluator {

  private static final int MAX_STRING_BYTES = 32 << 20;

  /** Work is counted and not timed, since every writer must judge a record alike. */
  private static final int MAX_CHECKS_A_ROW = 4_000;

  private final StringPool strings = new StringPool();
  private final int keptBytes;
  private final int[] columns;
  private final Cells[] inputs;
  private final Kernel kernel;
  private long value;
  private int checks;
  private int charsRead;

  /**
   * {@code columns} are those that it reads, of so many. It forgets its strings once they take
   * {@code keptBytes}.
   */
  public RowEvaluator(Expr expr, Bindings bindings, int[] columns, int width, int keptBytes) {
    this.keptBytes = keptBytes;
    this.columns = columns;
    Scratch scratch = Scratch.forOneRow();
    inputs = new Cells[width];
    for (int column : columns) {
      inputs[column] = scratch.cells();
    }
    kernel =
        new Kernels(
                new Workspace(
                    bindings,
                    strings,
                    new KeyStrings(),
                    scratch,
                    this::checkIn,
                    SharedValues.NONE,
                    Meter.forOneRow()),
                inputs)
            .build(expr);
  }

  /** Says whether the result is a value, and not null. */
  public boolean evaluate(RowBatchBuilder row) {
    if (strings.bytes() > keptBytes) {
      strings.forget();
    }
    checks = 0;
    charsRead = 0;
    for (int column : columns) {
      Cells cell = inputs[column];
      cell.nulls = null;
      cell.values[0] = row.valuePut(column);
      if (!row.isPut(column)) {
        cell.writableNulls(0)[0] = true;
      } else if (row.types().get(column) == ColumnType.STRING) {
        String text = row.stringPut(column);
        charsRead += text.length();
        cell.values[0] = strings.idOf(text);
      }
    }
    Cells result = kernel.evaluate(1, null);
    value = result.values[0];
    return !result.isNull(0);
  }

  public long value() {
    return value;
  }

  public String text() {
    return strings.text(value);
  }

  /** The length of the strings that the last row gave it. */
  public int charsRead() {
    return charsRead;
  }

  /** Whether the last row has left it far more than it should keep, in its functions too. */
  public boolean isBloated() {
    return strings.bytes() > 2L * keptBytes;
  }

  private void checkIn() {
    if (++checks > MAX_CHECKS_A_ROW + charsRead / 16 || strings.bytes() > MAX_STRING_BYTES) {
      throw new VarveException(ErrorCode.TOO_LARGE, "It takes too much work for one row");
    }
  }
}

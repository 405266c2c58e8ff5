package io.varve.input;

import io.varve.base.VarveException;
import io.varve.query.exec.kernel.Bindings;
import io.varve.query.exec.kernel.RowEvaluator;
import io.varve.query.function.Functions;
import io.varve.query.plan.TransformStep;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.values.BadValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Applies a table's {@code expr} and {@code where} to one row at a time. A row that names an
 * unstored column is a new event. Any other keeps the derived values that it brings, and passes the
 * filter if it is marked as exported.
 */
final class RowTransformer {
  /** Budgets of memory follow the input's size, so a derived string may not be far longer. */
  private static final int GROWTH = 4;

  private static final int SPARE_CHARS = 1_024;

  private record Step(int column, BitSet inputs, RowEvaluator evaluator) {}

  private final Step[] steps;
  private final List<String> names;
  private final RowBatchBuilder row;
  private final IntPredicate isNamed;
  private final int mark;

  RowTransformer(TableSchema table, List<String> names, RowBatchBuilder row, IntPredicate isNamed) {
    this.names = names;
    this.row = row;
    this.isNamed = isNamed;
    mark = table.columns().size();
    steps =
        SqlPlanner.planTransform(table).stream()
            .map(step ->
                new Step(
                    step.column(),
                    Exprs.columnsOf(step.expr()),
                    new RowEvaluator(
                        step.expr(),
                        new Bindings(step.params(), Functions.LIBRARY),
                        Exprs.columnsOf(step.expr()).stream().toArray(),
                        names.size())))
            .toArray(Step[]::new);
  }

  /** Whether a column is computed, and only from those that some input has. */
  boolean derives(int column, IntPredicate given) {
    return Arrays.stream(steps)
        .anyMatch(step ->
            step.column == column
                && step.inputs.stream()
                    .allMatch(input -> given.test(input) || derives(input, given)));
  }

  boolean isExported() {
    return isNamed.test(mark) && !isNew();
  }

  private boolean isNew() {
    for (int column = mark + 1; column < names.size(); column++) {
      if (isNamed.test(column)) {
        return true;
      }
    }
    return false;
  }

  /** Fills the row's derived cells, and says whether it is kept. It may throw {@link BadValue}. */
  boolean apply() {
    for (Step step : steps) {
      try {
        if (step.column != TransformStep.WHERE) {
          derive(step.column, step.evaluator);
        } else if (!isExported()
            && !(step.evaluator.evaluate(row) && step.evaluator.value() != 0)) {
          return false;
        }
      } catch (VarveException failure) {
        throw step.column == TransformStep.WHERE
            ? new BadValue("the table's 'where' fails: " + failure.getMessage())
            : new BadValue("its 'expr' fails: " + failure.getMessage())
                .inColumn(names.get(step.column));
      }
    }
    return true;
  }

  private void derive(int column, RowEvaluator evaluator) {
    if (isNamed.test(column) && !isNew()) {
      return;
    }
    if (!evaluator.evaluate(row)) {
      row.putNull(column);
    } else if (row.types().get(column) != ColumnType.STRING) {
      row.putLong(column, evaluator.value());
    } else if (evaluator.text().length()
        <= Math.min(BatchReader.MAX_ROW_BYTES - 1, SPARE_CHARS + GROWTH * evaluator.charsRead())) {
      row.putString(column, evaluator.text());
    } else {
      throw VarveException.badInput("Its text is far longer than what it reads");
    }
  }
}

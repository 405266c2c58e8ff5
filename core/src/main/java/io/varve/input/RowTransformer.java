package io.varve.input;

import io.varve.base.VarveException;
import io.varve.query.exec.kernel.Bindings;
import io.varve.query.exec.kernel.RowEvaluator;
import io.varve.query.function.Functions;
import io.varve.query.plan.TransformStep;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.FieldPaths;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.values.BadValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Applies a table's {@code expr} and {@code where} to one row at a time. A row that comes back from
 * the table lacks the unstored columns, and must be neither computed again nor dropped for that.
 */
final class RowTransformer {
  /** Budgets of memory follow the input's size, so a derived string may not be far longer. */
  private static final int GROWTH = 4;

  private static final int SPARE_CHARS = 1_024;

  /** {@code unstored} are those columns that it reads, also through other steps. */
  private record Step(int column, BitSet inputs, BitSet unstored, RowEvaluator evaluator) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<String> names;
  private final RowBatchBuilder row;
  private final IntPredicate isNamed;
  private final boolean replacing;
  private final int mark;
  private boolean wholeFileExported;

  /** The columns that read a field with a derived column's name. */
  private final BitSet namesakes = new BitSet();

  /** The stored columns of those names. */
  private final BitSet hidden = new BitSet();

  private final BitSet otherUnstored = new BitSet();

  RowTransformer(
      TableSchema table,
      List<String> names,
      FieldPaths paths,
      RowBatchBuilder row,
      IntPredicate isNamed,
      boolean replacing) {
    this.names = names;
    this.row = row;
    this.isNamed = isNamed;
    this.replacing = replacing;
    mark = table.columns().size();
    List<Column> input = Transform.asInput(table).columns();
    for (int column = 1; column < mark; column++) {
      FieldPaths field = paths.member(names.get(column));
      if (field != null && field.column() > 0 && Transform.isNamesake(input.get(column))) {
        namesakes.set(field.column());
        hidden.set(column);
      }
    }
    otherUnstored.set(mark + 1, names.size());
    otherUnstored.andNot(namesakes);
    for (TransformStep step : SqlPlanner.planTransform(table)) {
      BitSet inputs = Exprs.columnsOf(step.expr());
      BitSet unstored = (BitSet) inputs.clone();
      steps.stream()
          .filter(earlier -> earlier.column >= 0 && inputs.get(earlier.column))
          .forEach(earlier -> unstored.or(earlier.unstored));
      unstored.clear(0, mark + 1);
      var bindings = new Bindings(step.params(), Functions.LIBRARY);
      steps.add(
          new Step(
              step.column(),
              inputs,
              unstored,
              new RowEvaluator(step.expr(), bindings, inputs.stream().toArray(), names.size())));
    }
  }

  /** Whether a column is computed, and only from those that some input has. */
  boolean derives(int column, IntPredicate given) {
    return steps.stream()
        .anyMatch(step ->
            step.column == column
                && step.inputs.stream()
                    .allMatch(input -> given.test(input) || derives(input, given)));
  }

  boolean isExported() {
    return row.isPut(mark) ? row.valuePut(mark) != 0 : wholeFileExported;
  }

  /** For a file that is known to be an export, and has no column to say so. */
  void takeAllAsExported() {
    wholeFileExported = true;
  }

  private boolean isUnmarkedInAReplace() {
    return replacing && !wholeFileExported && !row.isPut(mark);
  }

  /** Beside new events in one file, a marked row has their columns too, as nulls. */
  private boolean feeds(Step step) {
    return (row.isPut(mark) && isExported())
        ? step.unstored.stream().anyMatch(row::isPut)
        : namesAny(step.unstored);
  }

  private boolean namesAny(BitSet columns) {
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      if (isNamed.test(column)) {
        return true;
      }
    }
    return false;
  }

  private boolean bringsValue(Step step) {
    return step.column >= 0 && isNamed.test(step.column) && !feeds(step);
  }

  private boolean passes(Step where) {
    boolean unfed = !feeds(where);
    if ((unfed && isExported())
        || (where.evaluator.evaluate(row) && where.evaluator.value() != 0)) {
      return true;
    }
    if (unfed && !where.unstored.isEmpty() && isUnmarkedInAReplace()) {
      throw unclear();
    }
    return false;
  }

  /** Computing a row of the table again would change or drop it. */
  private void requireClearOrigin() {
    boolean onlyNamesakes = namesAny(namesakes) && !namesAny(hidden) && !namesAny(otherUnstored);
    if (isUnmarkedInAReplace() && (onlyNamesakes || steps.stream().anyMatch(this::bringsValue))) {
      throw unclear();
    }
    if (isNamed.test(mark) && !isExported() && namesAny(hidden)) {
      throw new BadValue(
          "beside a column "
              + names.get(mark)
              + ", a derived column's name cannot mean a field: give the mark in a folder's name");
    }
    if (onlyNamesakes && isExported()) {
      throw new BadValue(
          "in exported JSON, a derived column with the name of a field lies under __derived: move it there, or use CSV");
    }
  }

  private BadValue unclear() {
    return new BadValue(
        "it may come from the table, whose 'expr' and 'where' must not apply twice. Give it %s, as a field or in a folder's name: true if so, and false for a new event"
            .formatted(names.get(mark)));
  }

  /** Fills the row's derived cells, and says whether it is kept. It may throw {@link BadValue}. */
  boolean apply() {
    requireClearOrigin();
    for (Step step : steps) {
      try {
        if (step.column != TransformStep.WHERE) {
          if (!isExported() || !bringsValue(step)) {
            derive(step.column, step.evaluator);
          }
        } else if (!passes(step)) {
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

package io.varve.input;

import io.varve.base.VarveException;
import io.varve.input.Provenance.Verdict;
import io.varve.query.exec.kernel.Bindings;
import io.varve.query.exec.kernel.RowEvaluator;
import io.varve.query.function.Functions;
import io.varve.query.plan.TransformStep;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.FieldPaths;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.values.BadValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies a table's {@code expr} and {@code where} to one event at a time. {@link Provenance} has
 * decided what the rows are, so a row that looks otherwise is refused, and never read another way.
 */
final class RowTransformer {
  /** Budgets of memory follow the input's size, so a derived string may not be far longer. */
  private static final int GROWTH = 4;

  private static final int SPARE_CHARS = 1_024;

  /** What one step, and all steps together, may keep of earlier rows' strings. */
  private static final int KEPT_BYTES = 256 << 10;

  private static final int KEPT_BYTES_IN_ALL = 4 << 20;

  /**
   * An expression, or the filter.
   *
   * @param namesake the column that reads a field with this one's name, or else its own
   */
  private record Step(
      int column, int namesake, boolean readsUnstored, Supplier<RowEvaluator> compiler) {}

  private final InputLayout layout;
  private final List<Step> steps = new ArrayList<>();
  private final RowBatchBuilder row;
  private final List<RowEvaluator> evaluators = new ArrayList<>();
  private final IntPredicate isNamed;
  private final IntConsumer onText;
  private final int mark;
  private final int[] inputs;
  private final boolean filtersByUnstored;

  /** The unstored columns whose fields no row of the table has. */
  private final int[] onlyInEvents;

  /** {@code onText} hears the length of each derived string, and may refuse it. */
  RowTransformer(
      InputLayout layout, RowBatchBuilder row, IntPredicate isNamed, IntConsumer onText) {
    this.onText = onText;
    this.layout = layout;
    this.row = row;
    this.isNamed = isNamed;
    mark = layout.table().columns().size();
    int width = layout.names().size();
    var read = new TransformInputs(layout.table());
    inputs = read.ofAll().stream().toArray();
    filtersByUnstored = read.ofWhere().nextSetBit(mark) >= 0;
    BitSet unstored = new BitSet();
    unstored.set(mark + 1, width);
    Map<String, Integer> fields = fieldsByWords();
    List<TransformStep> planned = SqlPlanner.planTransform(layout.table());
    for (TransformStep step : planned) {
      int column = step.column();
      boolean stored = column != TransformStep.WHERE && layout.isStored(column);
      int namesake =
          stored
              ? fields.getOrDefault(ColumnNames.wordsOf(layout.names().get(column)), column)
              : column;
      if (stored) {
        unstored.clear(namesake);
      }
      steps.add(
          new Step(
              column,
              namesake,
              stored && read.of(column).nextSetBit(mark) >= 0,
              () ->
                  new RowEvaluator(
                      step.expr(),
                      new Bindings(step.params(), Functions.LIBRARY),
                      Exprs.columnsOf(step.expr()).stream().toArray(),
                      width,
                      Math.min(KEPT_BYTES, KEPT_BYTES_IN_ALL / planned.size()))));
      evaluators.add(steps.getLast().compiler.get());
    }
    onlyInEvents = unstored.stream().toArray();
  }

  /** The columns that are read from fields, by their names and by their keys. */
  private Map<String, Integer> fieldsByWords() {
    Map<String, Integer> fields = new HashMap<>();
    for (int column : inputs) {
      fields.put(ColumnNames.wordsOf(layout.names().get(column)), column);
    }
    layout
        .paths()
        .members()
        .forEach((key, place) -> {
          if (place.column() != FieldPaths.NO_COLUMN && layout.needsField(place.column())) {
            fields.put(ColumnNames.wordsOf(key), place.column());
          }
        });
    return fields;
  }

  /** Whether the row may come from the table. Ask before its folders have added their values. */
  boolean doubts() {
    boolean transformed = layout.provenance().leavesInDoubt(markOfRow());
    if (layout.holdsStoredRows()
        || (!transformed && (layout.verdict() == Verdict.EVENTS || row.isPut(mark)))) {
      return false;
    }
    for (int column : onlyInEvents) {
      if (isNamed.test(column)) {
        return false;
      }
    }
    boolean doubted = transformed || layout.verdict() == Verdict.UNKNOWN;
    for (Step step : steps) {
      doubted |= step.readsUnstored && row.isPut(step.column);
    }
    return doubted;
  }

  private @Nullable String markOfRow() {
    return row.isPut(mark) ? row.stringPut(mark) : layout.fileMark();
  }

  /**
   * Fills the row's derived cells, and says whether it is kept. It may throw {@link BadValue}.
   *
   * @param doubted whether the row must come out as it would if it were a stored one
   */
  boolean apply(boolean doubted) {
    requireFittingMark();
    if (layout.holdsStoredRows()) {
      requireNoUnstoredValue();
      return true;
    }
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      RowEvaluator evaluator = evaluators.get(index);
      try {
        boolean hasValue = evaluator.evaluate(row);
        if (step.column != TransformStep.WHERE) {
          if (doubted && layout.isStored(step.column) && changes(step, hasValue, evaluator)) {
            throw mayComeBack("'expr' would change its " + quoted(step.column));
          }
          put(step.column, hasValue, evaluator);
        } else if (!hasValue || evaluator.value() == 0) {
          if (doubted) {
            doubtDrop();
          }
          return false;
        }
      } catch (VarveException failure) {
        throw step.column == TransformStep.WHERE
            ? new BadValue("the table's 'where' fails: " + failure.getMessage())
            : new BadValue("its 'expr' fails: " + failure.getMessage())
                .inColumn(layout.names().get(step.column));
      } finally {
        if (evaluator.isBloated()) {
          evaluators.set(index, step.compiler.get());
        }
      }
    }
    return true;
  }

  private void doubtDrop() {
    Runnable listener = layout.provenance().onDoubtfulDrop();
    if (listener == null || filtersByUnstored || markOfRow() != null) {
      throw mayComeBack("'where' would drop it");
    }
    listener.run();
  }

  private void requireFittingMark() {
    if (layout.provenance().said() != null) {
      return;
    }
    String own = markOfRow();
    if (layout.provenance().meansStored(own) != layout.holdsStoredRows()) {
      throw new BadValue(
          "by its %s it is %s: send each kind in a file or a request of its own"
              .formatted(
                  quoted(mark),
                  layout.holdsStoredRows()
                      ? "an event among stored rows"
                      : "a stored row among events"));
    }
    if (!layout.holdsStoredRows() && Provenance.namesATable(own)) {
      for (int column : inputs) {
        if (!isNamed.test(column)) {
          throw new BadValue(
              Provenance.askingWhich(
                  "it is a row of %s and so counts as an event, but it lacks %s, which an 'expr' or the 'where' reads"
                      .formatted(BadValue.quote(String.valueOf(own)), quoted(column))));
        }
      }
    }
  }

  private void requireNoUnstoredValue() {
    for (int column = mark + 1; column < layout.names().size(); column++) {
      if (row.isPut(column)) {
        throw new BadValue(
            Provenance.askingWhich(
                "it counts as a stored row, so its value for the unstored column %s would be lost"
                    .formatted(quoted(column))));
      }
    }
  }

  private static BadValue mayComeBack(String effect) {
    return new BadValue(
        Provenance.askingWhich("it may come from the table or one like it, whose " + effect));
  }

  /** Whether the row has a field with a derived column's name, and another value in it. */
  private boolean changes(Step step, boolean hasValue, RowEvaluator evaluator) {
    int brought = isNamed.test(step.column) ? step.column : step.namesake;
    if (!isNamed.test(brought) || (!hasValue && !row.isPut(brought))) {
      return false;
    }
    List<Column> columns = layout.input().columns();
    if (hasValue != row.isPut(brought)
        || columns.get(brought).type() != columns.get(step.column).type()
        || !Objects.equals(columns.get(brought).decimal(), columns.get(step.column).decimal())) {
      return true;
    }
    return columns.get(brought).type() == ColumnType.STRING
        ? !row.stringPut(brought).equals(evaluator.text())
        : row.valuePut(brought) != evaluator.value();
  }

  private void put(int column, boolean hasValue, RowEvaluator evaluator) {
    if (!hasValue) {
      row.putNull(column);
    } else if (row.types().get(column) != ColumnType.STRING) {
      row.putLong(column, evaluator.value());
    } else if (evaluator.text().length()
        <= Math.min(BatchReader.MAX_ROW_BYTES - 1, SPARE_CHARS + GROWTH * evaluator.charsRead())) {
      onText.accept(evaluator.text().length());
      row.putString(column, evaluator.text());
    } else {
      throw VarveException.badInput("Its text is far longer than what it reads");
    }
  }

  private String quoted(int column) {
    return BadValue.quote(layout.names().get(column));
  }
}
